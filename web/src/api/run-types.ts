// What a run is ordered with beyond its preset, and what comes of that.

export type Bounds = [low: number | null, high: number | null];
export type RunFields = Record<string, string | number | string[]>;

export interface SensorSummary {
  mean: number | null;
  min: number;
  max: number;
  unit: string;
  unknown_pulses: number;
}

export interface RunDetails {
  fields: RunFields;
  sensors: Record<string, SensorSummary>;
  queued: boolean;
  cancelled: boolean;
  paused: boolean;
  gated: boolean;
  gates: Record<
    string,
    {
      range: Bounds;
      unguarded_pulses: number;
      unguarded: { first_pulse: number; last_pulse: number }[];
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
