// One finished run, small enough that every number on the page can be worked out by hand.

import assert from "node:assert/strict";
import { Cluster, eventually, type Child } from "./cluster";

export const HOSTILE_UNIT = "<img src=x onerror=alert(1)>";
export const HOSTILE_TITLE = '=1+1,"<script>alert(1)</script><img src=x onerror=alert(2)>../../x';

const FACILITY = `
[[instrument]]
name = "known"
pulse_hz = 10
window_pulses = 2
moderator_distance = 18
processes = { workers = 3, nodes = 1, mergers = 0 }
bank = [
  { name = "north", width = 8, height = 4, first_id = 101, distance = 2, difc = [5000, 5000] },
  { name = "south", width = 4, height = 4, first_id = 501, distance = 2, difc = [5000, 5000] },
]
monitor = [{ name = "monitor", flight_path = 17 }]
sensor = [{ name = "temperature", unit = "K" }, { name = "odd", unit = "${HOSTILE_UNIT}" }]
histogram = [
  { name = "image" },
  { name = "tof", axis = "tof", range = [0, 10000], bins = 10, groups_per_bank = 1 },
  { name = "wavelength", axis = "wavelength", range = [0.01, 100], bins = 4, logarithmic = true },
  { name = "d", axis = "d_spacing", range = [0, 2], bins = 5 },
  { name = "q", axis = "q", range = [0, 30], bins = 3 },
  { name = "beam", axis = "tof", range = [0, 10000], bins = 5, monitor = "monitor" },
]

[[instrument]]
name = "quiet"
pulse_hz = 10
processes = { workers = 1, nodes = 1, mergers = 0, roots = 1, ingests = 1 }
bank = [{ name = "bank", width = 4, height = 4, first_id = 1 }]
histogram = [{ name = "image" }]
`;

/**
 * The run has pulses 100 to 125, of which 110 is vetoed, so 25 count. Each has 0.5 µAh, and:
 *
 *   bank     id   column  row  events  time of flight
 *   north    102  1       0    4       1,500 µs
 *   north    131  6       3    100     7,500 µs
 *   south    501  0       0    1       7,500 µs
 *   monitor                    8       3,000 µs
 */
const EVENTS: Record<string, [id: number, count: number, tofUs: number][]> = {
  north: [
    [102, 4, 1500],
    [131, 100, 7500],
  ],
  south: [[501, 1, 7500]],
  monitor: [[0, 8, 3000]],
};
const FIRST = 100;
const END = 126;
const VETOED = 110;

function send(source: Child, batch: object, events: [number, number, number][] = []): void {
  const column = (pick: (event: [number, number, number]) => number) =>
    Int32Array.from(events.flatMap((event) => Array<number>(event[1]).fill(pick(event))));
  const tofs = column(([, , tofUs]) => tofUs * 1000);
  const header = tofs.length > 0 ? { ...batch, events: tofs.length, pixels: true } : batch;
  source.process.stdin.write(`${JSON.stringify(header)}\n`);
  source.process.stdin.write(new Uint8Array(column(([id]) => id).buffer));
  source.process.stdin.write(new Uint8Array(tofs.buffer));
}

function play(name: string, source: Child, pulse: number, charge_uah: number): void {
  const closed = pulse + 1;
  if (name === "timing") {
    const time_ns = 1_700_000_000e9 + pulse * 1e8;
    const pulses = [{ pulse, time_ns, charge_uah, veto_bits: pulse === VETOED ? 1 : 0 }];
    send(source, { pulses, closed });
  } else if (name === "sample") {
    const temperature = { pulse, name: "temperature", value: pulse < 112 ? 200 : 300 };
    send(source, { readings: [temperature, { pulse, name: "odd", value: 7 }], closed });
  } else {
    send(source, { pulse, closed }, EVENTS[name]);
  }
}

/** The sources of the instrument `known`, which send only when a test tells them to. */
export class KnownSources {
  chargeOf: (pulse: number) => number = () => 0.5;

  private constructor(private readonly sources: Map<string, Child>) {}

  static async join(cluster: Cluster): Promise<KnownSources> {
    const names = ["timing", "sample", ...Object.keys(EVENTS)];
    const sources = new Map(
      names.map((name) => [name, cluster.spawn("send", "known", name, "--own-watermarks")]),
    );
    for (const child of sources.values()) await child.speaks();
    return new KnownSources(sources);
  }

  /** Sends the pulses from `first` until before `end`. */
  play(first: number, end: number, chosen: (name: string) => boolean = () => true): void {
    for (const [name, child] of this.sources) {
      for (let pulse = first; pulse < end && chosen(name); pulse++)
        play(name, child, pulse, this.chargeOf(pulse));
    }
  }

  /** Closes the IDs before `end` with no pulse declared, and a temperature at the last of them. */
  skip(end: number, value: number): void {
    const readings = [{ pulse: end - 1, name: "temperature", value }];
    for (const [name, child] of this.sources) {
      send(child, name === "sample" ? { readings, closed: end } : { closed: end });
    }
  }

  /** Has a source say that it lost the pulses from `first` until before `end`. */
  lose(name: string, first: number, end: number): void {
    const lost = [{ first_pulse: first, last_pulse: end - 1 }];
    send(this.sources.get(name) ?? assert.fail(), { lost, closed: end });
  }

  async signOff(chosen: (name: string) => boolean = () => true): Promise<void> {
    for (const [name, child] of this.sources) {
      if (!chosen(name)) continue;
      send(child, { sign_off: true });
      child.process.stdin.end();
      assert.equal(await child.ended, 0, child.errors);
      this.sources.delete(name);
    }
  }
}

export const startKnownCluster = () => Cluster.start(FACILITY);

/**
 * Waits until the run is audited and the instrument is idle. Until then a page would open on the
 * last seconds, and be blank for a moment when it turns to the run's totals.
 */
export function settled(cluster: Cluster, id: number): Promise<void> {
  return eventually(async () => {
    const run = await cluster.api<{ audit: string }>(`instruments/known/runs/${id}`);
    assert.equal(run.audit, "equal");
    const { gateways } = await cluster.api<{ gateways: string[] }>("cluster");
    for (const gateway of gateways) {
      const answer = await fetch(new URL("/api/instruments/known/state", gateway));
      assert.equal(((await answer.json()) as { live: boolean }).live, false);
    }
  });
}

/** Waits until every gateway has a frame. Of the ones before its first, a new page gets none. */
export function followed(cluster: Cluster): Promise<void> {
  return eventually(async () => {
    const { gateways } = await cluster.api<{ gateways: string[] }>("cluster");
    for (const gateway of gateways) {
      const answer = await fetch(new URL("/api/instruments/known/frames?last=1", gateway));
      assert.equal(((await answer.json()) as { frames?: unknown[] }).frames?.length, 1);
    }
  });
}

export async function startKnownRun(): Promise<Cluster> {
  const cluster = await startKnownCluster();
  return cluster.setUp(async () => {
    const sources = await KnownSources.join(cluster);
    await cluster.run("run", "start", "known", `--at=${FIRST}`, `--title=${HOSTILE_TITLE}`);
    await cluster.run("run", "stop", "known", `--at=${END}`, "--no-wait");
    sources.play(FIRST, END);
    await sources.signOff();
    await settled(cluster, 1);
  });
}
