// What a run is ordered with beyond its preset, and what comes of that.

export type Bounds = [low: number | null, high: number | null];
export type RunFields = Record<string, string | number | string[]>;

export interface Stretch {
  first_pulse: number;
  last_pulse: number;
}

export interface SensorSummary {
  mean: number | null;
  min: number;
  max: number;
  unit: string;
  unknown_pulses: number;
}

/** What a user's program has published for a run. Null stands for no number. */
export interface ResultHead {
  kind: "number" | "array" | "table";
  unit: string;
  shape: number[];
  version: number;
  by: string;
  published_ns: number;
  behind_s: number;
  out_of_date: string | null;
  value?: number | null;
  error?: number | null;
}

export interface ResultCells {
  value: (number | string | null)[];
  error: (number | null)[] | null;
  unit: string;
}

export interface ResultAxis {
  name: string;
  unit: string;
  edges?: number[];
  points?: number[];
}

export type WholeResult = Omit<ResultHead, "kind" | "value" | "error"> &
  (
    | ({ kind: "array"; axes: ResultAxis[] } & ResultCells)
    | { kind: "table"; columns: (ResultCells & { name: string })[] }
    | { kind: "number" }
  );

export interface RunDetails {
  /** The state's run has none, and they are null while the gateway cannot tell. */
  results?: Record<string, ResultHead> | null;
  fields: RunFields;
  sensors: Record<string, SensorSummary>;
  queued: boolean;
  cancelled: boolean;
  /** The sources whose pulses it lacks, though it has been ended. */
  waiting_for?: string[];
  paused: boolean;
  gated: boolean;
  paused_pulses: Stretch[];
  gated_pulses: Stretch[];
  gates: Record<
    string,
    {
      range: Bounds;
      unit: string;
      unguarded_pulses: number;
      unguarded: Stretch[];
    }
  >;
  file: {
    path?: string;
    error?: string;
    without_events?: string;
    supplements?: { path: string }[];
  } | null;
}

export interface RunOrder {
  fields?: RunFields;
  gates?: Record<string, Bounds>;
  queue?: boolean;
}
