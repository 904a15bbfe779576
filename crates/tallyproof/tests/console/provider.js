// A real OpenID Connect provider, `oidc-provider`, with a login page that accepts any name without
// a password.

import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:https";
import { text } from "node:stream/consumers";
import Provider from "oidc-provider";

export const CLIENT = { client_id: "tallyproof", client_secret: "known to the queriers" };
const LOGIN_PAGE = `<!doctype html><form method="post"><label>Login <input name="login"></label>
  <button>Continue</button> <button name="cancel">Cancel</button></form>`;

export const newKey = () => generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey;

/** `groups` has each login's groups, and `consoles` are where codes may be sent. */
export async function startProvider(tls, consoles, groups) {
  const server = createServer(tls);
  await once(server.listen(0, "127.0.0.1"), "listening");
  const { port } = server.address();
  const [issuer, key] = [`https://127.0.0.1:${port}`, newKey()];
  const oidc = new Provider(issuer, {
    clients: [{ ...CLIENT, redirect_uris: consoles.map((url) => `${url}/`) }],
    jwks: { keys: [key.export({ format: "jwk" })] },
    cookies: { keys: ["for this test"] },
    pkce: { required: () => true },
    claims: { email: ["email", "email_verified"], groups: ["groups"] },
    features: { devInteractions: { enabled: false } },
    ttl: { AccessToken: 600, Grant: 600, IdToken: 600, Interaction: 600, Session: 600 },
    findAccount: (_, sub) => ({
      accountId: sub,
      claims: () => ({
        sub,
        email: `${sub}@example.com`,
        groups: groups[sub],
        ...provider.userInfo,
      }),
    }),
  });

  const provider = {
    issuer,
    /** While set, ID tokens get these `claims` and `header` fields, and are signed with `key`. */
    tampering: null,
    /** Claims that UserInfo has besides its usual ones. While this is null, UserInfo is down. */
    userInfo: {},
    /** While set, requests get no reply. */
    frozen: false,
    start: () => once(server.listen(port, "127.0.0.1"), "listening"),
    stop() {
      server.close();
      server.closeAllConnections();
    },
  };
  oidc.use(async (context, next) => {
    await next();
    const { body } = context;
    if (body?.id_token && provider.tampering)
      body.id_token = tampered(body.id_token, { key, ...provider.tampering });
  });
  const serve = oidc.callback();
  server.on("request", (request, response) => {
    if (provider.frozen) return;
    if (request.url.startsWith("/interaction/")) logIn(oidc, request, response);
    else if (request.url === "/me" && !provider.userInfo) response.writeHead(503).end();
    else serve(request, response);
  });
  return provider;
}

async function logIn(oidc, request, response) {
  if (request.method === "GET") return response.end(LOGIN_PAGE);
  const form = new URLSearchParams(await text(request));
  if (form.has("cancel"))
    return oidc.interactionFinished(request, response, { error: "access_denied" });
  const { params } = await oidc.interactionDetails(request, response);
  const accountId = form.get("login");
  const grant = new oidc.Grant({ accountId, clientId: params.client_id });
  grant.addOIDCScope(params.scope);
  const consent = { grantId: await grant.save() };
  await oidc.interactionFinished(request, response, { login: { accountId }, consent });
}

function tampered(idToken, { header, claims, key }) {
  const parts = idToken.split(".");
  const changed = [header, claims].map((changes, n) => {
    const fields = { ...JSON.parse(Buffer.from(parts[n], "base64url")), ...changes };
    return Buffer.from(JSON.stringify(fields)).toString("base64url");
  });
  const signature = key ? sign("sha256", Buffer.from(changed.join(".")), key) : Buffer.of();
  return [...changed, signature.toString("base64url")].join(".");
}
