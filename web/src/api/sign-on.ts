// Signing in through the facility's OpenID Connect provider, by an authorization code with PKCE.

import { effect } from "@preact/signals";
import * as oauth from "oauth4webapi";
import { notify } from "../model/notices";
import { describeError, setToken, token } from "./http";

const ATTEMPT_KEY = "halvard-sign-on-attempt";
const RENEWAL_KEY = "halvard-sign-on-renewal";
/** It outlasts the tab, since the next user of this browser may open another. */
const SIGNED_OUT_KEY = "halvard-signed-out";
const PROVIDER_PATIENCE_MS = 10_000;
const RENEW_AGAIN_MS = 5000;
const LONGEST_WAIT_MS = 3_600_000;

export type Provider = Record<
  "issuer" | "client_id" | "scope" | "authorization_endpoint" | "token_endpoint",
  string
>;

/** What the page must remember while the user is at the provider. */
interface Attempt {
  provider: Provider;
  verifier: string;
  state: string;
  nonce: string;
  hash: string;
}

interface Renewal {
  provider: Provider;
  idToken: string;
  refreshToken: string;
  dueMs: number;
}

const stored = (key: string): unknown => JSON.parse(sessionStorage.getItem(key) ?? "null");
const returnAddress = () => `${location.origin}/`;
const clientOf = ({ client_id }: Provider) => ({ client_id });
const requestOptions = ({ token_endpoint }: Provider) => ({
  signal: AbortSignal.timeout(PROVIDER_PATIENCE_MS),
  // eslint-disable-next-line @typescript-eslint/no-deprecated -- gateways allow it only on loopback
  [oauth.allowInsecureRequests]: token_endpoint.startsWith("http:"),
});

/** Leaves the page for the provider's. */
export async function beginSignOn(provider: Provider): Promise<void> {
  const attempt: Attempt = {
    provider,
    verifier: oauth.generateRandomCodeVerifier(),
    state: oauth.generateRandomState(),
    nonce: oauth.generateRandomNonce(),
    hash: location.hash,
  };
  const address = new URL(provider.authorization_endpoint);
  for (const [name, value] of Object.entries({
    response_type: "code",
    client_id: provider.client_id,
    scope: provider.scope,
    redirect_uri: returnAddress(),
    state: attempt.state,
    nonce: attempt.nonce,
    code_challenge: await oauth.calculatePKCECodeChallenge(attempt.verifier),
    code_challenge_method: "S256",
    // The provider may still know the user who signed out.
    ...(localStorage.getItem(SIGNED_OUT_KEY) !== null && { prompt: "login" }),
  })) {
    address.searchParams.set(name, value);
  }
  sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify(attempt));
  location.assign(address);
}

export function signOut(): void {
  localStorage.setItem(SIGNED_OUT_KEY, "");
  setToken(null);
}

function takeTokens(provider: Provider, reply: oauth.TokenEndpointResponse, earlier?: string) {
  const claims = oauth.getValidatedIdTokenClaims(reply);
  if (!reply.id_token || !claims) throw new Error("the provider gave no ID token");
  const refreshToken = reply.refresh_token ?? earlier;
  if (refreshToken !== undefined) {
    // At half its life, which leaves the other half for an outage.
    const dueMs = Date.now() + Math.max(500 * (claims.exp - claims.iat), 1000);
    const renewal: Renewal = { provider, idToken: reply.id_token, refreshToken, dueMs };
    sessionStorage.setItem(RENEWAL_KEY, JSON.stringify(renewal));
  }
  setToken(reply.id_token);
}

async function redeem({ provider, verifier, state, nonce }: Attempt, answer: URLSearchParams) {
  const client = clientOf(provider);
  const response = await oauth.authorizationCodeGrantRequest(
    provider,
    client,
    oauth.None(),
    oauth.validateAuthResponse(provider, client, answer, state),
    returnAddress(),
    verifier,
    requestOptions(provider),
  );
  const checks = { expectedNonce: nonce, requireIdToken: true };
  takeTokens(
    provider,
    await oauth.processAuthorizationCodeResponse(provider, client, response, checks),
  );
  localStorage.removeItem(SIGNED_OUT_KEY);
}

/** Takes the provider's answer out of the address, if the user has just come back with one. */
export async function finishSignOn(): Promise<void> {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) return;
  const attempt = stored(ATTEMPT_KEY) as Attempt | null;
  sessionStorage.removeItem(ATTEMPT_KEY);
  history.replaceState(history.state, "", location.pathname + location.hash);
  try {
    if (attempt === null) throw new Error("this tab did not ask the provider");
    location.replace(attempt.hash || "#");
    await redeem(attempt, answer);
  } catch (error) {
    const refusal = error instanceof oauth.AuthorizationResponseError;
    const cause = refusal ? (error.error_description ?? error.error) : describeError(error);
    notify("bad", `You are not signed in: ${cause}.`);
  }
}

/** Returns whether to try again. */
async function renew({ provider, idToken, refreshToken }: Renewal): Promise<boolean> {
  const client = clientOf(provider);
  try {
    const response = await oauth.refreshTokenGrantRequest(
      provider,
      client,
      oauth.None(),
      refreshToken,
      requestOptions(provider),
    );
    const reply = await oauth.processRefreshTokenResponse(provider, client, response);
    if (token.peek() === idToken) takeTokens(provider, reply, refreshToken);
    return true;
  } catch (error) {
    // The token serves until it expires, whatever has become of the provider.
    return !(error instanceof oauth.ResponseBodyError && error.error === "invalid_grant");
  }
}

effect(() => {
  const renewal = stored(RENEWAL_KEY) as Renewal | null;
  if (token.value !== renewal?.idToken) {
    sessionStorage.removeItem(RENEWAL_KEY);
    return undefined;
  }
  let ended = false;
  const attempt = async () => {
    if ((await renew(renewal)) && !ended) timer = setTimeout(() => void attempt(), RENEW_AGAIN_MS);
  };
  const waitMs = Math.min(renewal.dueMs - Date.now(), LONGEST_WAIT_MS);
  let timer = setTimeout(() => void attempt(), waitMs);
  return () => {
    ended = true;
    clearTimeout(timer);
  };
});
