// Signing on with the fleet's identity provider. The tab leaves for the provider's page with a
// secret in its storage, and a querier takes the provider's code only together with that secret.

import { post, signIn } from "./api.js";

export async function beginSignOn() {
  const { url, secret } = await post("/v1/sign-on", { origin: location.origin });
  sessionStorage.signOn = JSON.stringify({ secret, page: location.hash });
  location.assign(url);
}

/** Returns a promise if this tab has just come back from the provider, and otherwise null. */
export function finishSignOn() {
  const { code, state, error } = Object.fromEntries(new URLSearchParams(location.search));
  if (!code && !error) return null;
  const begun = JSON.parse(sessionStorage.signOn ?? "null");
  sessionStorage.removeItem("signOn");
  history.replaceState(null, "", `/${begun?.page ?? ""}`);
  // This tab did not begin a sign-on. Anyone can craft such a link, so ignore it.
  if (!begun) return null;
  return (async () => {
    if (error) throw new Error(`the identity provider did not sign you on (${error})`);
    const proof = { origin: location.origin, secret: begun.secret, state, code };
    await signIn((await post("/v1/sign-on/finish", proof)).token, true);
  })();
}
