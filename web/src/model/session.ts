import { batch, computed, signal, type Signal } from "@preact/signals";
import { Feed, type Connection, type Missed } from "../api/feed";
import {
  describeError,
  getJson,
  giveCommand,
  instrumentPath,
  originsOf,
  Refused,
} from "../api/http";
import type { Binning, Command, Description, Frame, Makeup, Run, State, View } from "../api/types";
import { list } from "./format";
import { History, lastSecondOf, namesIn, type Slot } from "./history";
import { missedFrames } from "./missed-frames";
import { dismiss, notify, type Notice } from "./notices";
import { route } from "./route";
import { ShownRun } from "./shown-run";

/** How many earlier frames a new page asks for. */
const BACKLOG_FRAMES = 600;
const REFETCH_MS = 2000;
const DEFAULT_SUM = "last:10";
const QUICK_REDRAW_MS = 50;
const SLOW_REDRAW_MS = 1000;
const QUICK_SPAN_SECONDS = 60;

/** Draws its followers again when asked, but no more than once in a period. */
class Beat {
  private readonly count = signal(0);
  private asked = false;
  private lastAt = -Infinity;

  constructor(private readonly periodMs: number) {}

  follow(): number {
    return this.count.value;
  }

  ask(): void {
    if (this.asked) return;
    this.asked = true;
    const beat = () => {
      this.asked = false;
      this.lastAt = performance.now();
      this.count.value++;
    };
    const wait = this.lastAt + this.periodMs - performance.now();
    if (wait > 0) setTimeout(() => requestAnimationFrame(beat), wait);
    else requestAnimationFrame(beat);
  }
}

/** One instrument as this page sees it. */
export class Session {
  readonly state = signal<State | null>(null);
  readonly connection = signal<Connection>("connecting");
  readonly gateway = signal<string | null>(null);
  readonly hasSpare = signal(false);
  /** How often the cluster was restored. Pulses and runs then recur. */
  readonly restores = signal(0);
  private readonly described: Signal<Description>;
  /** The frame with the highest `seq` of any that belongs to a run. */
  readonly runFrame = signal<Frame | null>(null);
  readonly feed: Feed;
  private readonly history: History;
  private closed = false;
  /** By what it was to do, the notice that a command got no answer. */
  private readonly doubts = new Map<string, Notice>();
  private readonly quick = new Beat(QUICK_REDRAW_MS);
  private readonly slow = new Beat(SLOW_REDRAW_MS);

  /** What pictures add up. Unless the viewer chose, a run if that is what there is to see. */
  readonly sum = computed(() => {
    const state = this.state.value;
    const ran = state !== null && (state.run !== null || (!state.live && state.last_run !== null));
    return route.value.sum ?? (ran ? "run" : DEFAULT_SUM);
  });

  /** The name of the detector image that is being counted now. */
  readonly image = computed(() => this.state.value?.histograms.find(({ axis }) => !axis)?.name);

  readonly shownRun: ShownRun;
  /** The histograms that the sum has: a run keeps its own. Null until they are known. */
  readonly histograms = computed(() => {
    const own = this.shownRun.record.value?.histograms ?? [];
    if (own.length === 0) return this.state.value?.histograms ?? null;
    const newest = new Map(own.map((histogram) => [histogram.name, histogram]));
    const reductions = this.shownRun.record.value?.reductions ?? [];
    return [
      ...[...newest].map(([name, histogram]) => this.earlierBinning(name) ?? histogram),
      ...reductions.filter(({ state }) => state === "done"),
    ];
  });

  constructor(description: Description) {
    this.described = signal(description);
    this.history = new History(description);
    this.shownRun = new ShownRun(description.name, this.state, this.sum);
    this.feed = new Feed(description.name, originsOf(description.gateways), {
      onStart: (missed) => {
        // After a long outage the page cannot be told of a restore, so nothing may rest on old numbers.
        this.runFrame.value = null;
        this.history.forgetPartial();
        void this.fetchBacklog();
        if (missed) void this.fetchMissed(missed);
      },
      onRewound: () => {
        this.history.slots.length = 0;
        this.restores.value++;
        notify(
          "warn",
          "The cluster was restored from a copy. Its newest frames and runs are gone.",
        );
      },
      onFrame: (frame) => this.add(frame),
      onState: (state) => (this.state.value = state),
      onConnection: (connection, gateway, spare) =>
        batch(() => {
          this.connection.value = connection;
          this.gateway.value = gateway;
          this.hasSpare.value = spare;
        }),
    });
  }

  get description(): Description {
    return this.described.value;
  }

  /** Takes new rights and sensors, which must not cost the page what it has counted. */
  redescribe(description: Description): void {
    this.history.redescribe(description);
    this.described.value = description;
  }

  close(): void {
    this.closed = true;
    this.feed.close();
    this.shownRun.close();
  }

  /** The recent windows. A component that reads them is drawn again when they change. */
  get slots(): Slot[] {
    this.quick.follow();
    const { slots } = this.history;
    const state = this.state.value;
    // Once timing has signed off, nothing is missing from the windows that were only guessed.
    const idle = state?.live === false && state.problems.length === 0;
    return idle
      ? slots.slice(0, slots.findLastIndex(({ provisional }) => !provisional) + 1)
      : slots;
  }

  /** The same, for plots that go through many of them and are drawn less often. */
  get slotsAtLeisure(): Slot[] {
    this.slow.follow();
    return this.history.slots;
  }

  /** The same, for what is not drawn. */
  peekSlots(): readonly Slot[] {
    return this.history.slots;
  }

  /** What a plot of the last `seconds` needs, as often as it would visibly move. */
  span(seconds: number): Slot[] {
    // Windows that a command cut short take places too.
    return seconds > QUICK_SPAN_SECONDS ? this.slotsAtLeisure : this.recent(2 * seconds);
  }

  redraw(): void {
    this.quick.ask();
    this.slow.ask();
  }

  /** The windows of about the last `seconds`. */
  recent(seconds: number): Slot[] {
    const { pulse_hz, window_pulses } = this.description;
    return this.slots.slice(-Math.ceil((seconds * pulse_hz) / window_pulses));
  }

  /** A state is up to half a second old, and the frames may be only corrections, or none. */
  nextWindow(): State["next_window"] {
    const stated = this.state.value?.next_window;
    if (!stated || this.cutOff()) return null;
    const newest = this.history.slots.findLast(({ provisional }) => !provisional);
    const later = newest && (newest.era - stated.era || newest.last - stated.first_pulse) >= 0;
    return later ? { era: newest.era, first_pulse: newest.last + 1 } : stated;
  }

  /** Whether no gateway is heard from, so that all that the page knows is old. */
  cutOff(): boolean {
    return this.connection.value === "stale" || this.connection.value === "disconnected";
  }

  /** What rates are measured over: nothing while idle, and null if a fault hides them. */
  lastSecond(): Slot[] | null {
    const state = this.state.value;
    if (!state || this.cutOff()) return null;
    if (!state.live) return state.problems.length > 0 ? null : [];
    return lastSecondOf(this.recent(1), this.description.pulse_hz);
  }

  /** The banks and monitors that the sum has: a run keeps its own. */
  get makeup(): Makeup {
    const number = this.histograms.value?.[0]?.makeup ?? Infinity;
    return this.description.earlier_makeups[number] ?? this.description;
  }

  /** Every binning of a histogram in the run that is shown, oldest first. */
  binningsOf(name: string | undefined): Binning[] {
    return this.shownRun.record.value?.histograms.filter((one) => one.name === name) ?? [];
  }

  /** The one of them that the viewer has chosen in place of the newest. */
  earlierBinning(name: string | undefined): Binning | undefined {
    return this.binningsOf(name).find(({ id }) => route.value.binnings?.includes(id));
  }

  /** The whole of a histogram, in the sum and the binning that the viewer has chosen. */
  viewOf(histogram: string): View {
    return {
      histogram,
      sum: this.sum.value,
      part: /^(run|scan)/.test(this.sum.value) ? route.value.part : undefined,
      era: route.value.era,
      binning: this.earlierBinning(histogram)?.id,
    };
  }

  openWindows(): Slot[] {
    return this.slots.filter((slot) => slot.standing === "partial");
  }

  /** For whom a run waits that has been ended. Only its windows tell a late worker from its sources. */
  awaitedBy({ id, state, waiting_for = [] }: Run): string[] {
    const open = state === "stopping" ? this.openWindows().filter(({ run }) => run === id) : [];
    const missing = namesIn(open, (slot) => slot.missing);
    return missing.length > 0 && !waiting_for.includes("timing") ? missing : waiting_for;
  }

  may(right: "steer" | "administer"): boolean {
    return this.description.rights.includes(right);
  }

  banksOf(sources: readonly string[]): string[] {
    return this.description.banks.filter((b) => sources.includes(b.source)).map((b) => b.name);
  }

  /** Gives a command, tells the viewer what came of it, and returns whether it was saved. */
  async command(command: Command, outcome: string): Promise<boolean> {
    try {
      const {
        at,
        absent = [],
        perhaps_absent: unsure = [],
      } = await giveCommand(this.description.name, command);
      const doubt = this.doubts.get(outcome);
      if (doubt) dismiss(doubt);
      if (absent.length > 0) notify("warn", `Not sending: ${list(absent)}.`);
      if (unsure.length > 0)
        notify("warn", `An ingest does not answer, so these may not be sending: ${list(unsure)}.`);
      notify("good", at === null ? `${outcome}.` : `${outcome} at pulse ${at}.`);
      return true;
    } catch (error) {
      const tone = error instanceof Refused ? "bad" : "warn";
      this.doubts.set(outcome, notify(tone, describeError(error)));
      return false;
    }
  }

  private add(frame: Frame): void {
    this.history.add(frame);
    if (frame.run !== null && frame.seq > (this.runFrame.peek()?.seq ?? 0)) {
      this.runFrame.value = frame;
    }
    this.redraw();
  }

  /** It leaves partial frames out, since it might never come to their corrections. */
  private async fetchMissed(missed: Missed): Promise<void> {
    const restores = this.restores.peek();
    const wanted = () => !this.closed && this.restores.peek() === restores;
    while (wanted()) {
      try {
        for await (const frames of missedFrames(this.description.name, missed)) {
          if (!wanted()) return;
          for (const frame of frames) if (frame.complete) this.history.add(frame);
          this.redraw();
        }
        return;
      } catch (error) {
        if (error instanceof Refused) return;
        await new Promise((resolve) => setTimeout(resolve, REFETCH_MS));
      }
    }
  }

  private async fetchBacklog(): Promise<void> {
    const path = `${instrumentPath(this.description.name)}/frames?last=${BACKLOG_FRAMES}&stale=true`;
    // Without the backlog the plots against time merely start now.
    const answer = await getJson<{ frames: Frame[] }>(path).catch(() => null);
    for (const frame of answer?.frames ?? []) this.add(frame);
  }
}
