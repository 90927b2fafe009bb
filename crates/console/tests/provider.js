// A real OpenID Connect provider, the package oidc-provider, at which any password is right.

import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import Provider from "oidc-provider";

const AUDIENCE = "https://inforce.example";

/** The package's own form loads a font from the internet. */
const LOGIN_FORM = '<form method="post"><label>Login <input name="login"></label></form>';

export async function startProvider() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const issuer = `http://127.0.0.1:${server.address().port}`;
  return {
    issuer,
    variables: {
      INFORCE_OIDC_ISSUER: issuer,
      INFORCE_OIDC_AUDIENCE: AUDIENCE,
      INFORCE_OIDC_CLIENT_ID: "console",
      INFORCE_OIDC_PARAMETER: `resource=${AUDIENCE}`,
    },
    /** The console's address is known only once the nodes have started. */
    register: (address) => server.on("request", handler(new Provider(issuer, settings(address)))),
    stop: () => server.close().closeAllConnections(),
  };
}

function settings(address) {
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2_048 });
  const getResourceServerInfo = () => ({ scope: "", audience: AUDIENCE, accessTokenFormat: "jwt" });
  return {
    clients: [
      { client_id: "console", token_endpoint_auth_method: "none", redirect_uris: [address] },
    ],
    jwks: { keys: [privateKey.export({ format: "jwk" })] },
    findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub }) }),
    ttl: { Interaction: 600, Grant: 600, Session: 600, AccessToken: 600, IdToken: 600 },
    pkce: { required: () => true },
    clientBasedCORS: (_, origin) => origin === new URL(address).origin,
    features: {
      devInteractions: { enabled: false },
      resourceIndicators: { getResourceServerInfo },
    },
  };
}

function handler(provider) {
  const serve = provider.callback();
  return async (request, response) => {
    if (!request.url.startsWith("/interaction/")) return serve(request, response);
    if (request.method === "GET")
      return response.setHeader("content-type", "text/html").end(LOGIN_FORM);
    const accountId = new URLSearchParams(await text(request)).get("login");
    const grant = new provider.Grant({ accountId, clientId: "console" });
    grant.addOIDCScope("openid");
    const result = { login: { accountId }, consent: { grantId: await grant.save() } };
    await provider.interactionFinished(request, response, result);
  };
}
