import { decodePacket, type Packet } from "./decode";
import { instrumentPath, preferGateways, refusal, rejectToken, token } from "./http";
import type { Frame, Message, State, View } from "./types";

// "Changing gateway" in docs/reference/api.md gives the rule and its times.
const TICK_MS = 30;
/**
 * The views move to the spare gateway once it has been ahead for this long. On a slow link the
 * page's own pictures hold frames up, so for a while after a move it takes the longer time.
 */
const BEHIND_MS = 60;
const BEHIND_AGAIN_MS = 250;
const SETTLING_MS = 4000;
/** A gateway speaks twice a second. */
const STALE_MS = 1000;
const SILENT_MS = 1500;
const CONNECT_MS = 4000;
const REDIAL_MS = 500;
/** After a longer outage the feed starts afresh instead of replaying every frame. */
const RESUME_MS = 60_000;
const FOLLOWED = 2;
/** Added to a view's id at the spare gateway, so that its pictures are never shown. */
const SPARE_VIEW = 2 ** 31;

export type Connection = "connecting" | "connected" | "stale" | "disconnected";

/** The frames after one number and up to another, which an outage has cost. */
export interface Missed {
  after: number;
  through: number;
}

export interface FeedEvents {
  /** Frames begin after the present one, so earlier ones must be fetched. */
  onStart(missed: Missed | null): void;
  /** The cluster was restored from a copy, so frames that were given may never have happened. */
  onRewound(): void;
  /** In order of `seq`, each once. */
  onFrame(frame: Frame): void;
  onState(state: State): void;
  onConnection(connection: Connection, gateway: string | null, spare: boolean): void;
}

export interface Watcher {
  /** Called in an animation frame, or for a region at once. No picture is older than the last. */
  onPacket(packet: Packet): void;
  onError(cause: string, status?: number): void;
}

interface Link {
  origin: string;
  socket: WebSocket;
  token: string | null;
  greeted: boolean;
  heardAt: number;
  seq: number;
  behindSince: number | null;
  /** Whether its gateway has said that it has the bins of its frames. */
  paints: boolean;
}

interface Watch extends Watcher {
  view: View;
  seq: number;
  waiting: Packet | null;
  /** The link of each picture that has yet to be acknowledged. */
  owed: Link[];
}

/**
 * One instrument's frames and pictures, from two gateways at once. Both send frames, and the
 * active one also sends pictures, so losing a gateway costs one round trip.
 */
export class Feed {
  private links: Link[] = [];
  private active: Link | null = null;
  /** When each gateway was dropped, unless it has greeted since. */
  private readonly failedAt = new Map<string, number>();
  private readonly watches = new Map<number, Watch>();
  private nextView = 1;
  private seq: number | null = null;
  /** Where it stood when an outage grew too long to replay. */
  private leftAt: number | null = null;
  /** Of the last frame, by which a gateway tells whether the history is still the same. */
  private mark: string | undefined;
  private heardAt = performance.now();
  private tickedAt = performance.now();
  private movedAt = -SETTLING_MS;
  private everConnected = false;
  private animation: number | null = null;
  private readonly timer = setInterval(() => this.tick(), TICK_MS);

  constructor(
    private readonly instrument: string,
    private readonly origins: readonly string[],
    private readonly events: FeedEvents,
  ) {
    this.tick();
  }

  close(): void {
    clearInterval(this.timer);
    this.watches.clear();
    for (const link of this.links) this.drop(link);
  }

  /** Returns the function that ends the view. */
  watch(view: View, watcher: Watcher): () => void {
    const id = this.nextView++;
    this.watches.set(id, { ...watcher, view, seq: 0, waiting: null, owed: [] });
    send(this.active, { type: "view", id, view });
    for (const link of this.links) warm(link, id, view);
    return () => {
      this.watches.delete(id);
      send(this.active, { type: "view", id, view: null });
      for (const link of this.links) warm(link, id, view, false);
    };
  }

  private tick(): void {
    const now = performance.now();
    // After the page itself has stalled, messages may still be waiting in its queue.
    const attentive = now - this.tickedAt < STALE_MS / 2;
    this.tickedAt = now;
    for (const link of this.links) {
      if (attentive && now - link.heardAt > (link.greeted ? SILENT_MS : CONNECT_MS)) {
        this.fail(link);
      }
    }
    if (!this.links.some((link) => link.greeted) && now - this.heardAt > RESUME_MS) {
      this.leftAt = this.seq ?? this.leftAt;
      this.seq = null;
    }
    this.followToken();
    this.follow(now);
    if (attentive) this.review();
  }

  /** After a renewal, the links take the new token one by one, before the old one ends them all. */
  private followToken(): void {
    const outdated = this.links.find((link) => link.token !== null && link.token !== token.peek());
    if (outdated && this.links.every((link) => link.greeted)) this.drop(outdated);
  }

  /** Keeps links to the gateways in their order, as far as the second that has not failed. */
  private follow(now: number): void {
    let followed = 0;
    for (const origin of this.origins) {
      const link = this.links.find((candidate) => candidate.origin === origin);
      const failedAt = this.failedAt.get(origin);
      if (followed >= FOLLOWED && !this.isLastResort(origin, link, now)) {
        if (link) this.drop(link);
        continue;
      }
      if (!link && now - (failedAt ?? -REDIAL_MS) >= REDIAL_MS) this.dial(origin, now);
      if (failedAt === undefined) followed++;
    }
  }

  /** The page's own gateway may be the only one that can be reached from here. */
  private isLastResort(origin: string, link: Link | undefined, now: number): boolean {
    if (this.links.some((other) => other !== link && other.greeted)) return false;
    return origin === location.origin && (link !== undefined || now - this.heardAt > STALE_MS);
  }

  private dial(origin: string, now: number): void {
    const url = `${origin.replace(/^http/, "ws")}${instrumentPath(this.instrument)}/live`;
    const socket = new WebSocket(url);
    const link: Link = {
      origin,
      socket,
      token: token.peek(),
      greeted: false,
      heardAt: now,
      seq: 0,
      behindSince: null,
      paints: false,
    };
    socket.binaryType = "arraybuffer";
    socket.onopen = () =>
      send(link, {
        type: "subscribe",
        token: link.token ?? undefined,
        after: this.seq ?? undefined,
        mark: this.seq === null ? undefined : this.mark,
      });
    socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      link.heardAt = this.heardAt = performance.now();
      if (typeof data === "string") this.onMessage(link, JSON.parse(data) as Message);
      else this.onPacket(link, decodePacket(data));
    };
    socket.onclose = () => {
      this.fail(link);
      this.review();
    };
    this.links.push(link);
  }

  private fail(link: Link): void {
    this.failedAt.set(link.origin, performance.now());
    this.drop(link);
  }

  private drop(link: Link): void {
    link.socket.onopen = link.socket.onmessage = link.socket.onclose = null;
    link.socket.close();
    this.links = this.links.filter((other) => other !== link);
    if (this.active === link) this.active = null;
  }

  /** Moves the views to the link that keeps up, and reports how things stand. */
  private review(): void {
    const now = performance.now();
    const greeted = this.links.filter((link) => link.greeted).sort((a, b) => b.seq - a.seq);
    const patience = now - this.movedAt < SETTLING_MS ? BEHIND_AGAIN_MS : BEHIND_MS;
    const keepsUp = (link: Link) => now - (link.behindSince ?? now) <= patience;
    // The active link comes first, so that the views move only for a reason.
    const candidates = this.active ? [this.active, ...greeted] : greeted;
    const best =
      candidates.find((link) => keepsUp(link) && link.paints) ??
      candidates.find(keepsUp) ??
      greeted[0];
    if (best && best !== this.active) {
      for (const [id, { view }] of this.watches) {
        send(this.active, { type: "view", id, view: null });
        send(best, { type: "view", id, view });
      }
      if (this.active) this.movedAt = now;
      this.active = best;
      preferGateways([best.origin, ...this.origins]);
    }
    const quiet = now - this.heardAt > STALE_MS;
    let connection: Connection = quiet ? "stale" : "connected";
    if (!best) connection = this.everConnected || quiet ? "disconnected" : "connecting";
    this.events.onConnection(connection, this.active?.origin ?? null, greeted.length > 1);
  }

  private onMessage(link: Link, message: Message): void {
    switch (message.type) {
      case "hello":
        // It starts later than the other link did, so it would leave a gap.
        if (message.seq > (this.seq ?? message.seq)) {
          this.drop(link);
          break;
        }
        this.failedAt.delete(link.origin);
        link.greeted = this.everConnected = true;
        link.seq = message.seq;
        for (const [id, { view }] of this.watches) warm(link, id, view);
        if (this.seq === null) this.startAfter(message.seq);
        this.review();
        break;
      case "rewound":
        link.seq = message.seq;
        link.behindSince = null;
        for (const other of this.links) if (other !== link) this.drop(other);
        this.events.onRewound();
        this.startAfter(message.seq);
        this.review();
        break;
      case "frame":
        this.onFrame(link, message);
        break;
      case "state":
        link.paints = !message.behind;
        this.review();
        // A gateway that is catching up describes the past.
        if (link === (this.active ?? link)) this.events.onState(message);
        break;
      case "error":
        if (message.id !== null)
          this.watches.get(message.id)?.onError(message.error, message.status);
        else if (message.status === 401) rejectToken(link.token, message.error);
        else if (message.status === 403) refusal.value = message.error;
        break;
    }
  }

  private startAfter(seq: number): void {
    this.seq = seq;
    this.mark = undefined;
    for (const watch of this.watches.values()) watch.seq = 0;
    this.events.onStart(this.leftAt === null ? null : { after: this.leftAt, through: seq });
    this.leftAt = null;
  }

  private onFrame(link: Link, frame: Frame): void {
    link.seq = frame.seq;
    if (frame.seq > (this.seq ?? 0)) {
      this.seq = frame.seq;
      this.mark = frame.mark;
      for (const other of this.links) other.behindSince ??= performance.now();
      this.events.onFrame(frame);
    }
    if (frame.seq === this.seq) link.behindSince = null;
  }

  private onPacket(link: Link, packet: Packet): void {
    if (packet.view >= SPARE_VIEW) send(link, { type: "ack", id: packet.view });
    const watch = this.watches.get(packet.view);
    if (!watch || link !== this.active) return;
    watch.owed.push(link);
    if (packet.header.seq >= watch.seq) {
      watch.seq = packet.header.seq;
      watch.waiting = packet;
    }
    // A hidden tab has no animation frames, so it acknowledges no picture and is sent no more. But
    // a region's counts are costly to get later.
    if (watch.view.region) deliver(packet.view, watch);
    this.animation ??= requestAnimationFrame(() => {
      this.animation = null;
      for (const [id, waiting] of this.watches) deliver(id, waiting);
    });
  }
}

function deliver(id: number, watch: Watch): void {
  if (watch.waiting) watch.onPacket(watch.waiting);
  watch.waiting = null;
  for (const link of watch.owed.splice(0)) send(link, { type: "ack", id });
}

/**
 * A gateway keeps a sum of many windows, or counts a region, only while someone watches it. So
 * every gateway is asked for one cell or window of it, and has it when it takes over.
 */
function warm(link: Link, id: number, whole: View, wanted = true): void {
  const { histogram, sum, era, mask, region } = whole;
  if (!link.greeted || mask || !(region || /^(since|last):/.test(sum ?? ""))) return;
  const least = region ? { region, windows: 1 } : { sum, era, width: 1, height: 1 };
  send(link, { type: "view", id: id + SPARE_VIEW, view: wanted ? { histogram, ...least } : null });
}

function send(link: Link | null, message: object): void {
  if (link?.socket.readyState === WebSocket.OPEN) link.socket.send(JSON.stringify(message));
}
