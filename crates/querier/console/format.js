export const number = (value) => value.toLocaleString("en-US");

/** For figures scaled up from a few hundred hosts, whose last digits mean nothing. */
export const roughly = (value) => number(Number(value.toPrecision(3)));

export const plural = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

/** A first word with a digit or a sign in it is a name, and keeps its case. */
export const sentence = (text) =>
  text
    .replace(/^\p{Ll}(?=\p{L}*[,:]?(\s|$))/u, (it) => it.toUpperCase())
    .replace(/(?<![.?])$/, ".");

/** The API's messages name the command line's options. These have a control on a page. */
const CONTROLS = new Map([
  ["--by", "Group by"],
  ["--column", "Only this column"],
  ["--doubtful", "Doubtful entries"],
  ["--kind", "What to take"],
  ["--settle", "Let hosts settle"],
  ["--since", "Period"],
  ["--skip-damaged", "Skip damaged entries"],
]);

export const inControls = (message) =>
  message.replace(/`(--[a-z-]+)(?: ([^`]+))?`/g, (whole, option, value) => {
    const setting = value ? `: ${value === "''" ? "empty" : value}` : "";
    return CONTROLS.has(option) ? `“${CONTROLS.get(option)}${setting}”` : whole;
  });

/** Never rounds some down to none, or most up to all. */
export function percent(share) {
  if (share === 0 || share === 1) return `${share * 100}%`;
  if (share < 0.001) return "<0.1%";
  return share >= 0.999 ? ">99.9%" : `${(share * 100).toFixed(1)}%`;
}

export const clock = (time) => new Date(time).toLocaleTimeString([], { hourCycle: "h23" });

export function moment(time) {
  const day = new Date(time).toLocaleDateString([], { dateStyle: "medium" });
  return `${day}, ${clock(time)}`;
}

/** A local day and time as a search takes them, such as 2027-01-31 09:05:00. */
export const searchable = (time) => new Date(time).toLocaleString("sv-SE");

/** A spreadsheet would run a cell that starts like a formula, so such a cell gets an apostrophe. */
export function csv(rows) {
  const cell = (value) =>
    String(value ?? "")
      .replace(/^(?=\s*[=+\-@])/, "'")
      .replaceAll('"', '""');
  return rows.map((row) => `${row.map((value) => `"${cell(value)}"`).join(",")}\r\n`).join("");
}
