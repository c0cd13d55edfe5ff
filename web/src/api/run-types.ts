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

export interface RunDetails {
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
