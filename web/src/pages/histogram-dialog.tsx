import { useMemo, useState } from "preact/hooks";
import type { Axis, Histogram, Quantity, Shape } from "../api/types";
import { withUnit } from "../model/format";
import { notify } from "../model/notices";
import { axesOf, QUANTITIES } from "../model/physics";
import type { Session } from "../model/session";
import { Dialog, Field, type Answers } from "../parts/controls";
import { takesVector, useCuts, VectorField, vectorFrom } from "./cut-fields";

interface Props {
  session: Session;
  /** The form's first values. With an `id`, that histogram is rebinned. */
  start: Partial<Histogram>;
  region?: Shape;
  onSaved?: (name: string) => void;
  onClose: () => void;
}

const MAX_AXES = 3;
const SENSOR = "sensor:";

/** A range to begin with: that of a histogram in the same quantity, or a pulse's period. */
function usualRange(session: Session, quantity: Quantity): Partial<Axis> | undefined {
  if (quantity === "tof") return { low: 0, high: Math.round(1e6 / session.description.pulse_hz) };
  if (quantity === "period") return { low: 0, high: 2, bins: 2 };
  const all = session.state.value?.histograms.flatMap(axesOf);
  const like = all?.find((axis) => axis.quantity === quantity);
  return like && { low: like.low, high: like.high };
}

/** The first axis's fields have plain names. */
const fieldOf = (key: keyof Axis, index: number) => (index === 0 ? key : `${key}${index}`);

function AxisFields({
  session,
  axis,
  index,
}: {
  session: Session;
  axis: Partial<Axis>;
  index: number;
}) {
  const name = (key: keyof Axis) => fieldOf(key, index);
  const chosen = axis.sensor ? SENSOR + axis.sensor : axis.quantity;
  const choices = [
    ...Object.entries(QUANTITIES).filter(([quantity]) => quantity !== "sensor"),
    ...session.description.sensors.map(
      ({ name: label, unit }) => [SENSOR + label, { label, unit }] as const,
    ),
  ];
  const followQuantity = ({ form, value }: HTMLSelectElement) => {
    const input = (key: keyof Axis) => form?.elements.namedItem(name(key)) as HTMLInputElement;
    const { gravity } = QUANTITIES[value.split(":")[0] as Quantity];
    const usual = value === chosen ? axis : usualRange(session, value as Quantity);
    for (const end of ["low", "high"] as const) input(end).value = String(usual?.[end] ?? "");
    if (value === "period") input("bins").value = String(usual?.bins);
    input("gravity").checked = usual?.gravity ?? gravity ?? false;
    input("gravity").disabled = gravity === undefined;
    input("vector").disabled = !takesVector(value);
  };
  return (
    <>
      <Field label={index === 0 ? "Quantity" : `Axis ${index + 1}`}>
        <select name={name("quantity")} onChange={(event) => followQuantity(event.currentTarget)}>
          {choices.map(([quantity, { label, unit }]) => (
            <option value={quantity} selected={quantity === chosen}>
              {withUnit(label, unit)}
            </option>
          ))}
        </select>
      </Field>
      <div class="row">
        <Field label="From">
          <input name={name("low")} type="number" step="any" required defaultValue={axis.low} />
        </Field>
        <Field label="To">
          <input name={name("high")} type="number" step="any" required defaultValue={axis.high} />
        </Field>
        <Field label="Bins">
          <input name={name("bins")} type="number" min={1} required defaultValue={axis.bins} />
        </Field>
      </div>
      <div class="row">
        <label>
          <input name={name("logarithmic")} type="checkbox" defaultChecked={axis.logarithmic} />{" "}
          Logarithmic bins
        </label>
        <label>
          <input
            name={name("gravity")}
            type="checkbox"
            defaultChecked={axis.gravity}
            disabled={QUANTITIES[axis.quantity ?? "tof"].gravity === undefined}
          />{" "}
          Gravity
        </label>
        <VectorField name={name("vector")} quantity={axis.quantity} vector={axis.vector} />
      </div>
    </>
  );
}

function SourceFields({ session, start }: Pick<Props, "session" | "start">) {
  return (
    <>
      <div class="row">
        <Field label="Counts events of">
          <select name="monitor">
            <option value="">the detector</option>
            {session.description.monitors.map((monitor) => (
              <option selected={monitor === start.monitor}>{monitor}</option>
            ))}
          </select>
        </Field>
        <Field label="Groups in each bank">
          <input name="groups" type="number" min={0} defaultValue={start.groups_per_bank ?? 0} />
        </Field>
      </div>
      <Field label="Only these banks">
        <input name="banks" placeholder="all banks" defaultValue={start.banks?.join(", ")} />
      </Field>
    </>
  );
}

function axisFrom(answers: Answers, index: number): Axis {
  const answer = (key: keyof Axis) => answers(fieldOf(key, index));
  const [quantity, sensor] = answer("quantity").split(":");
  return {
    quantity: quantity as Quantity,
    sensor,
    low: Number(answer("low")),
    high: Number(answer("high")),
    bins: Number(answer("bins")),
    logarithmic: answer("logarithmic") !== "",
    gravity: answer("gravity") !== "",
    vector: vectorFrom(answer("vector")),
  };
}

/** The page renders often. Fields that are made once keep what is being typed into them. */
function useFields({ session, start, region }: Pick<Props, "session" | "start" | "region">) {
  return useMemo(() => {
    const usual = { quantity: "tof", ...usualRange(session, "tof"), bins: 1000 } as const;
    return {
      name: (
        <Field label="Name">
          <input name="name" required readOnly={start.id !== undefined} defaultValue={start.name} />
        </Field>
      ),
      axes: Array.from({ length: MAX_AXES }, (_, index) => (
        <AxisFields
          key={index}
          session={session}
          axis={axesOf(start)[index] ?? usual}
          index={index}
        />
      )),
      source: !region && <SourceFields session={session} start={start} />,
    };
  }, []);
}

/** The part of a form that says how events are binned. */
export function useBinning({
  session,
  start,
  region,
}: Pick<Props, "session" | "start" | "region">) {
  const [count, setCount] = useState(Math.max(axesOf(start).length, 1));
  const fields = useFields({ session, start, region });
  const cuts = useCuts(start.where);
  const binningFrom = (answers: Answers) => {
    const where = cuts.whereFrom(answers);
    if (where === null) return null;
    const monitor = answers("monitor") || undefined;
    const groups_per_bank = monitor ? 0 : Number(answers("groups"));
    const axes = Array.from({ length: count }, (_, index) => axisFrom(answers, index));
    const binning = count > 1 || start.axes ? { axes } : { axis: axes[0] };
    const banks = monitor
      ? []
      : answers("banks")
          .split(/[\s,]+/)
          .filter(Boolean);
    return {
      name: answers("name"),
      ...binning,
      banks,
      groups_per_bank,
      monitor,
      region,
      where,
    };
  };
  return {
    binningFrom,
    fields: (
      <>
        {fields.name}
        {fields.axes.slice(0, count)}
        <div class="row">
          <button type="button" disabled={count === MAX_AXES} onClick={() => setCount(count + 1)}>
            One more axis
          </button>
          <button type="button" disabled={count === 1} onClick={() => setCount(count - 1)}>
            One axis fewer
          </button>
        </div>
        {cuts.fields}
        {fields.source}
      </>
    ),
  };
}

/** Adds or rebins a histogram that has axes. */
export function HistogramDialog({ session, start, region, onSaved, onClose }: Props) {
  const rebinning = start.id !== undefined;
  const run = session.state.value?.run;
  const running = run?.state === "stopping" ? undefined : run?.id;
  // The run that was going on when a backfill was asked for.
  const [filling, setFilling] = useState<number>();
  const { fields, binningFrom } = useBinning({ session, start, region });
  const save = async (answers: Answers) => {
    const name = answers("name");
    if (!rebinning && session.state.value?.histograms.some((one) => one.name === name)) {
      notify("bad", `There is a histogram '${name}' already.`);
      return false;
    }
    const backfill = filling !== undefined;
    if (backfill && filling !== running) {
      notify("bad", `Run ${filling} has ended, so it cannot be filled. Untick that to go on.`);
      return false;
    }
    const binning = binningFrom(answers);
    if (!binning) return false;
    const spec = { ...binning, backfill };
    const effect = `The histogram ${name} ${rebinning ? "is rebinned" : "starts"}`;
    const saved = await session.command(
      { command: "set_histogram", ...spec, if_version: start.id ?? 0 },
      effect,
    );
    if (saved) onSaved?.(name);
    return saved;
  };
  const action = rebinning ? "Rebin" : "Add";
  return (
    <Dialog title={`${action} a histogram`} action={action} onSubmit={save} onClose={onClose}>
      {fields}
      {(filling ?? running) !== undefined && (
        <label>
          <input
            name="backfill"
            type="checkbox"
            onChange={(event) => setFilling(event.currentTarget.checked ? running : undefined)}
          />{" "}
          Also fill it from the start of the run
        </label>
      )}
      <p class="muted">Everyone sees this change. Counts of two binnings are never added.</p>
    </Dialog>
  );
}
