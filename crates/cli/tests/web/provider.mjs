// An OpenID provider on loopback, by the package oidc-provider. Each start draws a new key. It stops when stdin is closed.
//
// Usage: provider.mjs FOLDER_OF_PACKAGES ADDRESS CONSOLE_URL

import { generateKeyPairSync } from "node:crypto";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { pathToFileURL } from "node:url";

const [packages, address, consoleUrl] = process.argv.slice(2);
const { default: Provider } = await import(pathToFileURL(createRequire(`${packages}/`).resolve("oidc-provider")));

const GROUPS = { ada: ["readers"], lims: ["readers", "lab/curators"], guest: ["visitors"] };
const service = (client_id) => ({ client_id, client_secret: "secret", token_endpoint_auth_method: "client_secret_post", grant_types: ["client_credentials"], response_types: [], redirect_uris: [] });

const provider = new Provider(`http://${address}`, {
  jwks: { keys: [generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" })] },
  clients: [{ client_id: "tessera", token_endpoint_auth_method: "none", redirect_uris: [consoleUrl] }, service("lims"), service("guest")],
  cookies: { keys: ["for this test"] },
  pkce: { required: () => true },
  clientBasedCORS: (_, origin) => consoleUrl.startsWith(origin),
  claims: { openid: ["sub"], groups: ["groups"] },
  conformIdTokenClaims: false,
  findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, groups: GROUPS[sub] }) }),
  extraTokenClaims: (_, token) => ({ groups: GROUPS[token.clientId] }),
  renderError: (context, error) => (context.body = error),
  features: {
    devInteractions: { enabled: false },
    clientCredentials: { enabled: true },
    resourceIndicators: {
      // A resource is urn:AUDIENCE:SECONDS.
      getResourceServerInfo: (_, resource) => ({ scope: "", audience: resource.split(":")[1], accessTokenTTL: Number(resource.split(":")[2]), accessTokenFormat: "jwt" }),
    },
  },
});

/** In the place of the organisation's form: whoever comes is ada, and agrees. */
async function signIn(request, response) {
  const { params } = await provider.interactionDetails(request, response);
  const grant = new provider.Grant({ accountId: "ada", clientId: params.client_id });
  grant.addOIDCScope(params.scope);
  await provider.interactionFinished(request, response, { login: { accountId: "ada" }, consent: { grantId: await grant.save() } });
}

const [answer, [host, port]] = [provider.callback(), address.split(":")];
createServer((request, response) => (request.url.startsWith("/interaction/") ? signIn : answer)(request, response)).listen(port, host);
process.stdin.on("end", () => process.exit()).resume();
