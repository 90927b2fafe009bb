// Signs in at the identity provider: OpenID Connect's code flow with PKCE, as a public client.
// Only the access token is kept. The nodes verify it, and say whose it is.

const ATTEMPT = "sign-in attempt";
const TIMEOUT_MS = 10_000;

class SignInFailed extends Error {
  title = "Not signed in";
}

/** Leaves for the provider, which sends the browser back to `finishSignIn`. */
export async function startSignIn({ issuer, client_id, parameters }) {
  const provider = await ask(`${issuer.replace(/\/$/, "")}/.well-known/openid-configuration`);
  if (provider.issuer !== issuer) throw new SignInFailed("The provider names another issuer.");
  const [state, verifier] = [random(), random()];
  const challenge = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier));
  const attempt = { state, verifier, endpoint: provider.token_endpoint, page: location.hash };
  sessionStorage.setItem(ATTEMPT, JSON.stringify(attempt));
  const query = {
    scope: "openid",
    // Otherwise the provider's own session would let the next person at this desk straight back in.
    prompt: "login",
    ...Object.fromEntries(parameters),
    response_type: "code",
    client_id,
    redirect_uri: ownAddress(),
    state,
    code_challenge: base64url(challenge),
    code_challenge_method: "S256",
  };
  const url = new URL(provider.authorization_endpoint);
  for (const [name, value] of Object.entries(query)) url.searchParams.set(name, value);
  location.assign(url);
}

/** Resolves to an access token, if the provider has just sent the browser back. */
export async function finishSignIn({ issuer, client_id, parameters }) {
  const reply = Object.fromEntries(new URLSearchParams(location.search));
  if (!reply.code && !reply.error) return;
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT));
  sessionStorage.removeItem(ATTEMPT);
  history.replaceState(null, "", location.pathname + (attempt?.page ?? ""));
  if (!attempt || reply.state !== attempt.state || (reply.iss ?? issuer) !== issuer) {
    throw new SignInFailed("That reply is not for a sign-in that this tab began.");
  }
  if (reply.error) throw refusal(reply);
  const body = new URLSearchParams({
    ...Object.fromEntries(parameters.filter(([name]) => name === "resource")),
    grant_type: "authorization_code",
    code: reply.code,
    client_id,
    redirect_uri: ownAddress(),
    code_verifier: attempt.verifier,
  });
  return (await ask(attempt.endpoint, { method: "POST", body })).access_token;
}

async function ask(url, options) {
  let answer;
  try {
    const reply = await fetch(url, { ...options, signal: AbortSignal.timeout(TIMEOUT_MS) });
    answer = await reply.json();
  } catch (cause) {
    throw new SignInFailed("The identity provider did not answer. A token still works.", { cause });
  }
  if (answer.error) throw refusal(answer);
  return answer;
}

const refusal = ({ error, error_description: description }) =>
  new SignInFailed(`The identity provider said: ${description ?? error}`);

const ownAddress = () => location.origin + location.pathname;
const random = () => base64url(crypto.getRandomValues(new Uint8Array(32)));

function base64url(bytes) {
  const text = btoa(String.fromCharCode(...new Uint8Array(bytes)));
  return text.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}
