import { signIn } from "../api.js";
import { fill, form, h } from "../dom.js";
import { sentence } from "../format.js";

/** `problem` is why the token from last time did not work. */
export function signInPage(problem) {
  const failure = h("p.problem", { role: "alert" }, problem && sentence(problem.message));
  const submit = ({ token, remember }) =>
    signIn(token.trim(), remember).catch((error) => fill(failure, sentence(error.message)));
  return form(
    ".card.sign-in",
    submit,
    h("h1", "Sign in"),
    h("p.quiet", "Ask a question of the whole fleet, and get a count that no relay can fake."),
    h(
      "label",
      "Token",
      h("input", { name: "token", type: "password", required: true, autofocus: true }),
    ),
    h(
      "label.inline",
      h("input", { name: "remember", type: "checkbox" }),
      "Stay signed in on this browser",
    ),
    failure,
    h("button.primary", "Sign in"),
    h("p.quiet.small", "Admins make them: ", h("code", "tallyproof token create"), "."),
  );
}
