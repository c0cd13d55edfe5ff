import { signal } from "@preact/signals";
import { dismiss, dismissErrors, notify, type Notice } from "../model/notices";
import type { Command, CommandReply } from "./types";

const TOKEN_KEY = "halvard-token";
// "Changing gateway" in docs/reference/api.md gives the rule and its times.
const FIRST_TRY_MS = 500;
const BETWEEN_ROUNDS_MS = 100;
/** For a command or a download. */
export const PATIENCE_MS = 60_000;
/** For what is asked for again and again, so that the page soon says when that fails. */
const POLL_PATIENCE_MS = 3000;
/** A command that has not left the page by then says so. */
const UNSENT_NOTICE_MS = 1000;
const UNSENT = "The command has not been sent yet. It will not be if you leave this page.";
export const NO_ANSWER = "No gateway answers.";
const UNANSWERED = "The command has been sent, and its answer has not come yet.";

/** Kept for this tab only, and out of the address, so that a shared link carries no rights. */
export const token = signal(sessionStorage.getItem(TOKEN_KEY));
/** Why the gateway will not let this viewer watch. */
export const refusal = signal<string | null>(null);
/** How many commands wait for their tickets. */
export const unsent = signal(0);

export function setToken(value: string | null): void {
  // No header could carry it.
  if (value !== null && !/^[!-~]+$/.test(value)) {
    setToken(null);
    notify("bad", "You are not signed in: the token has characters that no token has.");
    return;
  }
  if (value === null) {
    sessionStorage.removeItem(TOKEN_KEY);
  } else {
    sessionStorage.setItem(TOKEN_KEY, value);
    dismissErrors();
  }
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

/** The page's own gateway may be listed under another name, and must not count as two. */
export function originsOf(urls: string[]): string[] {
  const origins = urls.map((url) => new URL(url).origin);
  const { port, origin } = location;
  const samePort = origins.filter((other) => new URL(other).port === port);
  const alias = samePort.length === 1 && !origins.includes(origin) ? samePort[0] : undefined;
  // Its own comes last in any case, as the others' names may not work from here.
  return [...new Set([...origins.map((other) => (other === alias ? origin : other)), origin])];
}

export function learnGateways(urls: string[]): void {
  gateways = [...new Set([...gateways, ...originsOf(urls)])];
}

/** Requests go to these first, in this order. */
export function preferGateways(origins: string[]): void {
  gateways = [...new Set([...origins, ...gateways])];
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

/** No gateway could answer for now. */
class Unavailable extends Error {}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

interface Reply {
  content: Blob;
  headers: Headers;
}

/** What makes a request a step of a command. With a body, it is a POST. */
interface Steering {
  body?: string;
}

/** Gives up on a gateway whose answer has not begun after `limitMs`. */
async function exchange(url: string, limitMs: number, steering?: Steering): Promise<Reply> {
  const body = steering?.body;
  const bearer = token.peek();
  const headers = new Headers();
  if (bearer !== null) headers.set("Authorization", `Bearer ${bearer}`);
  if (body !== undefined) headers.set("Content-Type", "application/json");
  const abort = new AbortController();
  let timer = setTimeout(() => abort.abort(), limitMs);
  try {
    const method = body === undefined ? "GET" : "POST";
    const response = await fetch(url, { method, headers, body, signal: abort.signal });
    clearTimeout(timer);
    // Only a file takes long to arrive.
    const file = response.headers.has("Content-Disposition");
    timer = setTimeout(() => abort.abort(), file ? PATIENCE_MS : limitMs);
    if (response.ok && file && response.body) {
      // It may take any time, as long as its bytes keep coming.
      const watch = new TransformStream<Uint8Array, Uint8Array>({
        transform(part, out) {
          clearTimeout(timer);
          timer = setTimeout(() => abort.abort(), PATIENCE_MS);
          out.enqueue(part);
        },
      });
      const whole = new Response(response.body.pipeThrough(watch), response);
      return { content: await whole.blob(), headers: response.headers };
    }
    if (response.ok) return { content: await response.blob(), headers: response.headers };
    const { error } = (await response.json()) as { error: string };
    // Steering needs a token also where watching does not.
    if (response.status === 401 && !(steering && bearer === null)) rejectToken(bearer, error);
    throw response.status === 503 ? new Unavailable(error) : new Refused(response.status, error);
  } finally {
    clearTimeout(timer);
  }
}

/** Asks each gateway in turn until one answers. One may hold the answer back for `heldMs`. */
export async function request(
  path: string,
  patienceMs: number,
  steering?: Steering,
  heldMs = 0,
): Promise<Reply> {
  const began = performance.now();
  let cause = NO_ANSWER;
  let inDoubt = false;
  for (let limitMs = FIRST_TRY_MS; ; limitMs = Math.min(2 * limitMs, patienceMs)) {
    // However many gateways make a round long, the first has time for a slow answer.
    const firstLimitMs = Math.max(limitMs, Math.min(performance.now() - began, patienceMs));
    for (const [place, origin] of gateways.entries()) {
      try {
        const ownLimitMs = heldMs + (place === 0 ? firstLimitMs : limitMs);
        const reply = await exchange(origin + path, ownLimitMs, steering);
        preferGateways([origin]);
        return reply;
      } catch (error) {
        if (error instanceof Refused) {
          const notAdmitted = error.status === 401 || error.status === 403;
          throw inDoubt && notAdmitted ? new Unavailable(`${error.message}.`) : error;
        }
        inDoubt = steering?.body !== undefined;
        if (error instanceof Unavailable) cause = error.message;
      }
    }
    if (performance.now() >= began + patienceMs) throw new Unavailable(cause);
    await new Promise((resolve) => setTimeout(resolve, BETWEEN_ROUNDS_MS));
  }
}

export async function getJson<Answer>(
  path: string,
  patienceMs = POLL_PATIENCE_MS,
  steering?: Steering,
): Promise<Answer> {
  return JSON.parse(await (await request(path, patienceMs, steering)).content.text()) as Answer;
}

/** Shows `text` for as long as a slow step takes. */
async function telling<Result>(text: string, step: Promise<Result>): Promise<Result> {
  let notice: Notice | undefined;
  const timer = setTimeout(() => (notice = notify("warn", text)), UNSENT_NOTICE_MS);
  try {
    return await step;
  } finally {
    clearTimeout(timer);
    if (notice) dismiss(notice);
  }
}

async function getTicket(path: string): Promise<number> {
  unsent.value++;
  try {
    // The viewer has been told that it will be sent, so an outage of any length is waited out.
    for (;;) {
      try {
        return (await getJson<{ ticket: number }>(path, PATIENCE_MS, {})).ticket;
      } catch (error) {
        if (!(error instanceof Unavailable)) throw error;
      }
    }
  } finally {
    unsent.value--;
  }
}

/** Gives a command. However often it has to be sent, it takes effect once. */
export async function giveCommand(instrument: string, command: Command): Promise<CommandReply> {
  const path = instrumentPath(instrument);
  const query =
    command.command === "close_source" ? `?source=${encodeURIComponent(command.name)}` : "";
  const ticket = await telling(UNSENT, getTicket(`${path}/ticket${query}`));
  return post(`${path}/commands`, { ...command, ticket });
}

export async function post<Answer>(path: string, order: object): Promise<Answer> {
  const [random = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  const body = JSON.stringify({ ...order, id: Number(random >> 12n) + 1 });
  try {
    return await telling(UNANSWERED, getJson<Answer>(path, PATIENCE_MS, { body }));
  } catch (error) {
    if (error instanceof Refused) throw error;
    throw new Unavailable(`${describeError(error)} The command may still take effect.`);
  }
}
