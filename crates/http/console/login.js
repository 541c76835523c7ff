// Signs in at the organisation's OpenID provider, by the code flow with PKCE (RFC 7636).

import { get } from "./api.js";
import { keepToken } from "./session.js";

const here = location.origin + location.pathname;

const encoded = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const random = () => encoded(crypto.getRandomValues(new Uint8Array(32)));

/** What a token says, unchecked. Nothing, if it is not a JSON Web Token. */
function claimsOf(token) {
  try {
    return JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
  } catch {
    return {};
  }
}

/** Leaves for the provider's page. */
export async function beginLogin() {
  if (!isSecureContext) throw new Error("To sign in at the provider, open the console over HTTPS.");
  const provider = await get("login");
  const [state, nonce, verifier] = [random(), random(), random()];
  sessionStorage.setItem("login", JSON.stringify({ provider, state, nonce, verifier, page: location.hash }));
  const challenge = encoded(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier)));
  const { client_id, scope } = provider;
  const parameters = { response_type: "code", client_id, scope, redirect_uri: here, state, nonce, code_challenge: challenge, code_challenge_method: "S256" };
  const address = new URL(provider.authorization_endpoint);
  for (const pair of Object.entries(parameters)) address.searchParams.set(...pair);
  location.assign(address);
}

/** If the provider has sent the browser back, trades its code for a token. */
export async function finishLogin() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) return;
  const { provider, state, nonce, verifier, page = "" } = JSON.parse(sessionStorage.getItem("login")) ?? {};
  sessionStorage.removeItem("login");
  history.replaceState(null, "", here + page);
  if (answer.get("state") !== state) throw new Error("This sign-in was not begun in this tab. Sign in again.");
  const refusal = (why) => new Error(`The provider has refused: ${why.error_description ?? why.error}`);
  if (!answer.has("code")) throw refusal(Object.fromEntries(answer));
  const body = new URLSearchParams({ grant_type: "authorization_code", code: answer.get("code"), client_id: provider.client_id, redirect_uri: here, code_verifier: verifier });
  const tokens = await (await fetch(provider.token_endpoint, { method: "POST", body })).json();
  if (tokens.error) throw refusal(tokens);
  if (claimsOf(tokens.id_token).nonce !== nonce) throw new Error("The provider's answer is for another sign-in.");
  const isForTessera = [claimsOf(tokens.access_token).aud].flat().includes(provider.audience);
  keepToken(isForTessera ? tokens.access_token : tokens.id_token);
}
