// The run whose totals the page shows: its record, and its place in the address.

import { computed, effect, signal, type ReadonlySignal } from "@preact/signals";
import { getJson, instrumentPath } from "../api/http";
import type { Run, State } from "../api/types";
import { adjust, route } from "./route";

const POLL_MS = 1000;
/** A finished run can still gain late events. */
const FINISHED_POLL_MS = 5000;

export class ShownRun {
  private readonly id = computed(() => {
    const [kind, number] = this.sum.value.split(":");
    if (kind !== "run") return null;
    return number === undefined ? (this.state.value?.last_run ?? null) : Number(number);
  });
  private readonly inState = computed(() => this.state.value?.run?.id === this.id.value);
  private readonly fetched = signal<Run | null>(null);
  /** Null while no run's totals are shown, or its record is not known. */
  readonly record = computed(() => {
    const run = this.inState.value ? this.state.value?.run : this.fetched.value;
    return run?.id === this.id.value ? run : null;
  });
  /** What this page last wrote as the address's `run`. */
  private written: number | undefined;
  private readonly stops: (() => void)[];

  constructor(
    private readonly instrument: string,
    private readonly state: ReadonlySignal<State | null>,
    private readonly sum: ReadonlySignal<string>,
  ) {
    this.stops = [effect(() => this.fetch()), effect(() => this.keepInAddress())];
  }

  close(): void {
    for (const stop of this.stops) stop();
  }

  /** Keeps asking for the record. Returns the function that gives up. */
  private fetch(): (() => void) | undefined {
    const id = this.id.value;
    if (id === null || this.inState.value) return undefined;
    let wanted = true;
    const poll = async () => {
      // If there is no such run, its pictures say so.
      const path = `${instrumentPath(this.instrument)}/runs/${id}`;
      const run = wanted ? await getJson<Run>(path).catch(() => null) : null;
      if (!wanted) return;
      if (run || this.fetched.value?.state !== "finished") this.fetched.value = run;
      setTimeout(() => void poll(), run?.state === "finished" ? FINISHED_POLL_MS : POLL_MS);
    };
    void poll();
    return () => (wanted = false);
  }

  /**
   * An open page moves on to each new run, but a link must not. So the address names the run that
   * "Run totals" shows, and a page that is given such an address shows that run.
   */
  private keepInAddress(): void {
    const { run, instrument = this.instrument } = route.value;
    if (this.state.value?.behind !== false || instrument !== this.instrument) return;
    const newest = this.sum.value === "run" ? (this.id.value ?? undefined) : undefined;
    const given = run !== undefined && run !== this.written;
    if (given && run !== newest) {
      this.written = undefined;
      adjust({ sum: `run:${run}`, run: undefined });
    } else {
      this.written = newest;
      if (run !== newest) adjust({ run: newest });
    }
  }
}
