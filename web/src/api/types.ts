// The gateway's messages, as docs/reference/api.md defines them. Only what the page uses is listed.

import type { Bounds, RunDetails, RunOrder } from "./run-types";

/** Pulse IDs stay below 2^53, so they are exact. */
export type Pulse = number;
/** Pixel ids, both ends included. */
export type IdRange = [number, number];
export type Point = [x: number, y: number];
export type Rectangle = [x: number, y: number, width: number, height: number];
export type Shape = { bank: string; rectangle: Rectangle } | { bank: string; polygon: Point[] };
export type Quantity =
  | "tof"
  | "wavelength"
  | "d_spacing"
  | "q"
  | "energy"
  | "energy_transfer"
  | "two_theta"
  | "qx"
  | "qy"
  | "qz"
  | "q_lab_x"
  | "q_lab_y"
  | "q_lab_z"
  | "h"
  | "k"
  | "l"
  | "group"
  | "period"
  | "run_time"
  | "sensor"
  | "column"
  | "row";

export interface Axis {
  quantity: Quantity;
  low: number;
  high: number;
  bins: number;
  logarithmic: boolean;
  gravity?: boolean;
  sensor?: string;
  unit?: string;
  vector?: number[];
}

/** By quantity, the range that a histogram's events must be in. */
export type Where = Partial<
  Record<Quantity, { range: Bounds; gravity?: boolean; vector?: number[] }>
>;

export interface Histogram {
  id: number;
  name: string;
  /** The number of the `Makeup` that it is laid out for. */
  makeup: number;
  groups: number;
  groups_per_bank: number;
  monitor: string | null;
  region_pixels: number;
  /** All of them if it names none. */
  banks: string[];
  /** The last axis. */
  axis: Axis | null;
  /** All its axes, if they were given as a list. */
  axes: Axis[] | null;
  where?: Where;
}

/** The stretch of a run that one binning of a histogram covers. */
export interface Binning extends Histogram {
  first_pulse: Pulse;
  last_pulse: Pulse;
}

export interface Reduction extends Histogram {
  state: "pending" | "done" | "failed";
  progress: number;
  error: string | null;
  options: {
    masked_ids?: number;
    veto_mask?: number;
    parts?: string[];
    seconds?: OpenRange;
    sensors?: Record<string, OpenRange>;
  };
}

export type OpenRange = [low: number | null, high: number | null];

export interface Bank {
  name: string;
  width: number;
  height: number;
  source: string;
  ids: IdRange[];
  /** The direction in which `ids` run, and then that to the next line. */
  id_order: [Direction, Direction];
  /** Whether each line runs the other way from the one before. */
  alternating: boolean;
}

export type Direction = "left" | "right" | "up" | "down";

export interface Sensor {
  name: string;
  unit: string;
  /** Readings of its name from before this are of another sensor, or in another unit. */
  since?: { era: number; pulse: Pulse };
}

/** The banks and monitors between two changes of them. */
export interface Makeup {
  banks: Bank[];
  monitors: string[];
}

export interface Description extends Makeup {
  name: string;
  description_version: number;
  pulse_hz: number;
  window_pulses: number;
  rights: string[];
  /** Those that the token is limited to, or null. */
  proposals: string[] | null;
  /** In the order in which they are tried. */
  gateways: string[];
  /** By number. The present one is the next. */
  earlier_makeups: Makeup[];
  sources: { name: string; kind: string }[];
  sensors: Sensor[];
}

/** What counts can be divided by. 0 means that there is nothing. */
export interface Divisor {
  seconds: number;
  charge_uah: number;
  monitors: Record<string, number>;
  /** By what fraction a rate may be off, since slow neutrons arrive after later pulses. */
  beam_doubt?: number;
  monitor_doubt?: number;
}

export interface Exposure extends Divisor {
  pulses: number;
  /** Those that were not vetoed, paused or gated. */
  good_pulses: number;
  events: number;
  masked: number;
  /** The detectors' events that a preset goes by. */
  counts: number;
  /** Those whose events may have another pulse's veto, because the band lagged its motor. */
  doubtful_pulses?: number;
  /** The versions of the description at its first and its last pulse. */
  first_description: number;
  last_description: number;
}

/** A detector's or monitor's part in a run: the pulses that it was live for, and events. */
export type SourceTally = Record<
  | "pulses"
  | "good_pulses"
  | "counts"
  | "vetoed"
  | "charge_uah"
  | "unknown"
  | "undeclared"
  | "not_live"
  | "out_of_band"
  | "late"
  | "left_out",
  number
> & { beam_doubt?: number };

export interface Preset {
  seconds?: number;
  charge_uah?: number;
  counts?: number;
  monitor?: string;
  histogram?: string;
  relative_error?: number;
  result?: string;
}

/** Pulses for which a sensor had lost its value. */
export interface SensorGap {
  sensor: string;
  first_pulse: Pulse;
  last_pulse: Pulse;
}

/** A reading has these only if its own pulse is not known exactly. */
export interface Placed {
  text?: string;
  alarm?: "minor" | "major" | "invalid" | "disconnected";
  placement?: "estimated" | "late" | "unplaced";
  earliest_pulse?: Pulse | null;
  latest_pulse?: Pulse | null;
}

export interface Run extends RunDetails {
  id: number;
  title: string;
  /** The number of the `Makeup` that it was counted with. */
  makeup: number;
  state: "planned" | "running" | "stopping" | "finished";
  start_ns: number | null;
  started_by: string;
  preset: Preset;
  exposure: Exposure;
  sources: Record<string, SourceTally>;
  gaps: { source: string; first_pulse: Pulse; last_pulse: Pulse }[];
  lost: Run["gaps"];
  sensor_gaps?: SensorGap[];
  sensor_doubts?: SensorGap[];
  presumed: Run["gaps"];
  omissions: { source: string; count: number; latest: string }[];
  deleted?: { by: string; time_ns: number };
  histograms: Binning[];
  reductions?: Reduction[] | null;
  audit: "pending" | "equal" | "different" | "impossible";
  recount: { equal: boolean } | null;
  /** Null while the gateway cannot tell whether it has late events. */
  late?: object | null;
}

/** Those of a run's detectors. */
export interface Rates {
  /** Runs with the same mask have the same text. Null if it changed, or is not known. */
  mask: string | null;
  sources: Record<string, { per_uah: number | null; error: number | null }>;
}

export interface State {
  type: "state";
  behind: boolean;
  live: boolean;
  problems: string[];
  run: Run | null;
  last_run: number | null;
  /** For a token with proposals: whether another's run is going on or planned. */
  withheld?: boolean;
  histograms: Histogram[];
  mask: IdRange[];
  veto_mask: number;
  /** Of the mask and the vetoes together. */
  mask_version: number;
  /** The changes that are ordered for a later pulse. */
  pending: PendingChange[];
  /** How often the timing system has been restarted. Pulse IDs may repeat in another era. */
  era: number;
  /** Where the windows that have been published end. Null while the gateway catches up. */
  next_window: { era: number; first_pulse: Pulse } | null;
}

export interface PendingChange {
  at: Pulse;
  command: "set_mask" | "set_veto_mask" | "set_histogram" | "remove_histogram" | "set_description";
  name: string | null;
  by: string;
}

export interface Frame {
  type: "frame";
  seq: number;
  mark?: string;
  run: number | null;
  era: number;
  first_pulse: Pulse;
  last_pulse: Pulse;
  complete: boolean;
  correction: boolean;
  provisional: boolean;
  description_version: number;
  missing: string[];
  incomplete_sources: string[];
  events: number;
  run_events: number;
  absent: string[];
  lagging?: string[];
  time_ns: number | null;
  close_ns: number | null;
  seconds: number;
  counting_seconds: number;
  charge_uah: number;
  /** With the pulses that do not count. During an upgrade, a gateway may not give it. */
  beam_uah?: number;
  beam_doubt?: number;
  monitor_doubt?: number;
  monitors: Record<string, number>;
  readings: ({ name: string; value: number | null; other_sensor?: boolean } & Placed)[];
  in_force: Record<string, number | null>;
  in_force_from?: Record<string, { age_s: number | null } & Placed>;
  sensor_gaps?: SensorGap[];
  sensor_doubts?: SensorGap[];
}

export type Message =
  | State
  | Frame
  | { type: "beat" }
  | { type: "hello" | "rewound"; seq: number }
  | { type: "error"; id: number | null; error: string; status?: number };

export interface Overview {
  name: string;
  run: Run | null;
  live: boolean;
  /** Null outside the runs that the token sees. */
  events_per_s: number | null;
  beam_ua: number;
  complete_share: number;
  problems: string[];
}

export interface Cluster {
  gateways: string[];
  user: string | null;
  instruments: Overview[];
}

export interface Report {
  name: string;
  role?: string;
  state: string;
  problems: string[];
  metrics: Record<string, number>;
  parts: Report[];
}

export type Part = "on_time" | "late" | "all";

export interface View {
  histogram: string;
  sum?: string;
  part?: Part;
  era?: number;
  binning?: number;
  bank?: string;
  x?: number;
  y?: number;
  width?: number;
  height?: number;
  columns?: number;
  rows?: number;
  coarse?: boolean;
  map?: boolean;
  layer?: number;
  layers?: number;
  region?: Shape;
  windows?: number;
  mask?: boolean;
  curve?: Recipe;
}

export type Recipe = Record<string, string | number | boolean>;

export interface Tile {
  bank: string | null;
  x: number;
  y: number;
  width: number;
  height: number;
  step_x: number;
  step_y: number;
  columns: number;
  rows: number;
  offset: number;
}

export interface Extent {
  /** Null unless one run holds every pulse. */
  run: number | null;
  first_run: number | null;
  last_run: number | null;
  first_pulse: Pulse | null;
  last_pulse: Pulse | null;
  /** Those of the first and the last pulse. */
  era: number | null;
  last_era: number | null;
  part?: Part;
  complete: boolean;
  /** A scan's, and how many more the gateway has yet to add. */
  runs?: number[];
  runs_to_come?: number;
}

export interface MaskHeader {
  seq: number;
  masked: IdRange[];
  partly_masked: IdRange[];
}

export interface PictureHeader extends Extent {
  seq: number;
  histogram: Histogram;
  exposure: Exposure;
  /** Null if every source was live throughout, so that the exposure is the divisor. */
  divisors: {
    banks: Record<string, Divisor>;
    summed: Divisor;
    refusal: string | null;
    slices?: ({ beam_doubt: number[]; monitor_doubt: number[] } | null)[];
    /** With slices, by what is divided by: each row's divisors, or null for those of the row before. */
    cells?: Record<string, (number[] | null)[]>;
  } | null;
  /** The cells with a pixel that was masked for only some of the pulses. Null if not known. */
  partly_masked_cells: [first: number, last: number][] | null;
  /** What its axes ignore of the description. Null if not known. */
  notes?: string[] | null;
  dtype: "u8" | "u16" | "u32" | "u64" | "log8";
  total: number;
  low: number;
  high: number;
  tiles: Tile[];
}

export interface CurveHeader extends Extent {
  seq: number;
  histogram: Histogram;
  /** During an upgrade, a gateway may not give the quantity. */
  axes: {
    name: string;
    quantity?: Quantity;
    unit: string;
    logarithmic: boolean;
    cells: number;
    vector?: number[];
  }[];
  exposure: Exposure;
  recipe: Recipe;
  unit: string;
  /** Whether a cell that joins bins has the sum of their values. */
  is_sum: boolean;
  notes: string[];
}

export interface RegionHeader {
  seq: number;
  pixels: number;
  windows: { era: number; first_pulse: Pulse; counts: number; complete: boolean }[];
}

export interface CommandReply {
  /** Null for a run that is queued. */
  at: Pulse | null;
  /** For a run's start, the sources that are not sending. */
  absent?: string[];
  /** Those that may be connected to an ingest that does not answer. */
  perhaps_absent?: string[];
}

export type Command =
  | ({ command: "start_run"; title: string; preset: Preset } & RunOrder)
  | { command: "stop_run" | "pause_run" | "resume_run"; run: number }
  | { command: "stop_run"; all: true }
  | {
      command: "set_histogram";
      name: string;
      axis?: Axis;
      axes?: Axis[];
      where?: Where;
      banks?: string[];
      groups_per_bank?: number;
      monitor?: string;
      region?: Shape;
      backfill?: boolean;
      if_version: number;
    }
  | { command: "remove_histogram"; name: string; if_version: number }
  | { command: "close_source"; name: string }
  | { command: "set_mask"; mask: IdRange[]; shapes?: Shape[]; if_version: number }
  | { command: "set_veto_mask"; veto_mask: number; if_version: number };
