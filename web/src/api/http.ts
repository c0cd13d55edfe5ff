import { signal } from "@preact/signals";
import { notify } from "../model/notices";
import type { Command, Pulse } from "./types";

const TOKEN_KEY = "halvard-token";
const ANSWER_TIMEOUT_MS = 2000;
/** A gateway tries for a few seconds to get a command saved, and a download may read the log. */
export const SLOW_ANSWER_TIMEOUT_MS = 15000;
const COMMAND_ROUNDS = 3;

/** Kept for this tab only, and out of the address, so that a shared link carries no rights. */
export const token = signal(sessionStorage.getItem(TOKEN_KEY));
/** Why the gateway will not let this viewer watch. */
export const refusal = signal<string | null>(null);

export function setToken(value: string | null): void {
  if (value === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, value);
  refusal.value = null;
  token.value = value;
}

/** Takes a 401 for the token `sent`. The page goes on without it, as watching may need none. */
export function rejectToken(sent: string | null, cause: string): void {
  if (sent !== token.peek()) return;
  if (sent === null) {
    refusal.value = cause;
  } else {
    setToken(null);
    notify("bad", `You are not signed in: ${cause}.`);
  }
}

/** The origins of all known gateways. The first is the one that answered last. */
let gateways = [location.origin];

export function knownGateways(): readonly string[] {
  return gateways;
}

export function learnGateways(urls: string[]): void {
  const origins = urls.map((url) => new URL(url).origin);
  // The page's own gateway may be listed under another name, and must not count as two.
  const { port, origin } = location;
  const samePort = origins.filter((other) => new URL(other).port === port);
  const alias = samePort.length === 1 && !origins.includes(origin) ? samePort[0] : undefined;
  gateways = [...new Set([...gateways, ...origins.filter((other) => other !== alias)])];
}

export function instrumentPath(name: string): string {
  return `/api/instruments/${encodeURIComponent(name)}`;
}

/** The gateway understood the request and said no, so asking again will not help. */
export class Refused extends Error {
  constructor(
    readonly status: number,
    cause: string,
  ) {
    super(cause);
  }
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

interface Reply {
  content: Blob;
  headers: Headers;
}

/** Asks each gateway in turn until one answers. With a body, the request is a POST. */
export async function request(path: string, timeoutMs: number, body?: string): Promise<Reply> {
  const headers = new Headers();
  const bearer = token.peek();
  if (bearer !== null) headers.set("Authorization", `Bearer ${bearer}`);
  if (body !== undefined) headers.set("Content-Type", "application/json");
  let cause = "No gateway answers.";
  for (const origin of gateways) {
    try {
      const method = body === undefined ? "GET" : "POST";
      const abort = AbortSignal.timeout(timeoutMs);
      const response = await fetch(origin + path, { method, headers, body, signal: abort });
      if (response.ok) {
        const content = await response.blob();
        gateways = [origin, ...gateways.filter((other) => other !== origin)];
        return { content, headers: response.headers };
      }
      cause = ((await response.json()) as { error: string }).error;
      if (response.status === 401) rejectToken(bearer, cause);
      if (response.status < 500) throw new Refused(response.status, cause);
    } catch (error) {
      if (error instanceof Refused) throw error;
    }
  }
  throw new Error(cause);
}

export async function getJson<Answer>(path: string): Promise<Answer> {
  return JSON.parse(await (await request(path, ANSWER_TIMEOUT_MS)).content.text()) as Answer;
}

/** Gives a command, and returns the pulse at which it takes effect. Repeats have no effect. */
export async function giveCommand(instrument: string, command: Command): Promise<Pulse> {
  const [random = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  const body = JSON.stringify({ ...command, id: Number(random >> 12n) + 1 });
  const path = `${instrumentPath(instrument)}/commands`;
  for (let round = 1; ; round++) {
    try {
      const answer = await request(path, SLOW_ANSWER_TIMEOUT_MS, body);
      return (JSON.parse(await answer.content.text()) as { at: Pulse }).at;
    } catch (error) {
      if (error instanceof Refused) throw error;
      if (round === COMMAND_ROUNDS) {
        throw new Error(`${describeError(error)} The command may still take effect.`);
      }
    }
  }
}
