import { readFileSync } from "node:fs";

import js from "@eslint/js";
import globals from "globals";

// These files predate the linter. Add none.
const unlinted = readFileSync(new URL("unlinted.txt", import.meta.url), "utf8");

export default [
  { ignores: unlinted.trim().split("\n") },
  js.configs.recommended,
  { languageOptions: { globals: globals.browser } },
  { files: ["**/tests/**"], languageOptions: { globals: globals.node } },
];
