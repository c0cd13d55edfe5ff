import { useState } from "preact/hooks";
import type { RunFields, RunOrder } from "../api/run-types";
import type { Preset, Sensor } from "../api/types";
import type { Session } from "../model/session";
import { Dialog, Field, Menu, named, type Answers, type Option } from "../parts/controls";

const FIELDS = { sample: "Sample", proposal: "Proposal", users: "Users", scan: "Scan" };

function fieldsIn(answers: Answers): RunFields {
  const fields: RunFields = {};
  for (const name of Object.keys(FIELDS)) {
    const text = answers(name).trim();
    if (text) fields[name] = name === "users" ? text.split(/\s*;\s*/).filter(Boolean) : text;
  }
  return fields;
}

function GateFields(props: { sensors: Sensor[]; gate: string; setGate: (name: string) => void }) {
  const { sensors, gate, setGate } = props;
  return (
    <>
      {sensors.length > 0 && (
        <Field label="Gate">
          <Menu
            label="Gate"
            options={[["", "none"], ...named(sensors)]}
            value={gate}
            onChange={setGate}
          />
        </Field>
      )}
      {gate &&
        Object.entries({ low: "At least", high: "At most" }).map(([name, label]) => (
          <Field label={label}>
            <input name={name} type="number" step="any" />
          </Field>
        ))}
    </>
  );
}

interface StartProps {
  session: Session;
  /** The run is to begin when those before it have ended. */
  queue: boolean;
  onClose: () => void;
}

type Goal = "seconds" | "charge_uah" | "counts" | "relative_error";
const UNITS: Record<Goal, string> = {
  seconds: "Seconds",
  charge_uah: "µAh",
  counts: "Counts",
  relative_error: "Relative error",
};

interface Until {
  goal?: Goal;
  monitor?: string;
  histogram?: string;
  /** It is empty, since the viewer types the name. */
  result?: string;
}

function goalsFor(monitors: string[], regions: { name: string }[]): Option<Until>[] {
  return [
    [{}, "I stop it"],
    [{ goal: "seconds" }, "a time"],
    [{ goal: "charge_uah" }, "a proton charge"],
    [{ goal: "counts" }, "a number of detector counts"],
    ...monitors.map((monitor): Option<Until> => [
      { goal: "counts", monitor },
      `a number of counts in ${monitor}`,
    ]),
    [{ goal: "relative_error" }, "a relative error of the detector counts"],
    ...regions.flatMap(({ name }): Option<Until>[] => [
      [{ goal: "counts", histogram: name }, `a number of counts in ${name}`],
      [{ goal: "relative_error", histogram: name }, `a relative error in ${name}`],
    ]),
    [{ goal: "relative_error", result: "" }, "a published result is precise enough"],
  ];
}

export function StartDialog({ session, queue, onClose }: StartProps) {
  // The menu must not change under the viewer's choice.
  const [regions] = useState(
    session.state.value?.histograms.filter((one) => one.region_pixels > 0) ?? [],
  );
  const goals = goalsFor(session.description.monitors, regions);
  const [gate, setGate] = useState("");
  const [chosen, setChosen] = useState(0);
  const { goal, ...counted } = goals[chosen]?.[0] ?? {};
  const start = (answers: Answers) => {
    const preset: Preset = goal ? { [goal]: Number(answers("amount")), ...counted } : {};
    if (counted.result !== undefined)
      Object.assign(preset, { result: answers("result"), seconds: Number(answers("longest")) });
    const bound = (name: string) => (answers(name) ? Number(answers(name)) : null);
    const order: RunOrder = { fields: fieldsIn(answers), queue };
    if (gate) order.gates = { [gate]: [bound("low"), bound("high")] };
    const command = { command: "start_run", title: answers("title"), preset, ...order } as const;
    return session.command(command, queue ? "The run is queued" : "The run starts");
  };
  const action = queue ? "Queue" : "Start";
  const whole = goal === "counts";
  return (
    <Dialog title={`${action} a run`} action={action} onSubmit={start} onClose={onClose}>
      <Field label="Title">
        <input name="title" autofocus autocomplete="off" />
      </Field>
      {Object.entries(FIELDS).map(([name, label]) => (
        <Field label={label}>
          <input name={name} placeholder={name === "users" ? "One name; another" : ""} />
        </Field>
      ))}
      <Field label="Count until">
        <Menu
          label="Count until"
          options={goals.map(([, label], index) => [index, label])}
          value={chosen}
          onChange={setChosen}
        />
      </Field>
      {goal && (
        <Field label={UNITS[goal]}>
          <input
            name="amount"
            type="number"
            required
            min={whole ? 1 : 1e-9}
            step={whole ? 1 : "any"}
          />
        </Field>
      )}
      {counted.result !== undefined && (
        <div class="row">
          <Field label="Result's name">
            <input name="result" required />
          </Field>
          <Field label="Seconds at most">
            <input name="longest" type="number" required min={1e-9} step="any" />
          </Field>
        </div>
      )}
      <GateFields sensors={session.description.sensors} gate={gate} setGate={setGate} />
    </Dialog>
  );
}
