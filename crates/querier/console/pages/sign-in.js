import { get, signIn } from "../api.js";
import { button, complaint, fill, form, h } from "../dom.js";
import { beginSignOn } from "../sign-on.js";

/** `problem` is why the last token, session or sign-on did not work. */
export function signInPage(problem) {
  const failure = h("p.problem", { role: "alert" });
  const fail = (error) => fill(failure, complaint(error));
  const submit = ({ token, remember }) => signIn(token.trim(), remember).catch(fail);
  const [signOn, withToken] = [h("div.stack"), h("button.primary", "Sign in")];

  function offer({ issuer }) {
    if (!issuer) return;
    withToken.classList.remove("primary");
    fill(
      signOn,
      button(".primary", `Sign on with ${new URL(issuer).host}`, () => beginSignOn().catch(fail)),
      h("p.or.quiet.small", "or"),
    );
  }

  if (problem) fail(problem);
  get("/v1/sign-on").then(offer, (error) => problem || fail(error));
  return form(
    ".card.sign-in",
    submit,
    h("h1", "Sign in"),
    h("p.quiet", "Ask a question of the whole fleet, and get a count that no relay can fake."),
    failure,
    signOn,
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
    withToken,
    h("p.quiet.small", "Admins make tokens: ", h("code", "tallyproof token create"), "."),
  );
}
