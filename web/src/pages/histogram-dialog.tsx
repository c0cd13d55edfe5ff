import { useMemo, useState } from "preact/hooks";
import type { Axis, Histogram, Quantity, Shape } from "../api/types";
import { withUnit } from "../model/format";
import { notify } from "../model/notices";
import { QUANTITIES } from "../model/physics";
import type { Session } from "../model/session";
import { Dialog, Field, type Answers } from "../parts/controls";

interface Props {
  session: Session;
  /** The form's first values. With an `id`, that histogram is rebinned. */
  start: Partial<Histogram>;
  region?: Shape;
  onSaved?: (name: string) => void;
  onClose: () => void;
}

/** A range to begin with: that of a histogram in the same quantity, or a pulse's period. */
function usualRange(session: Session, quantity: Quantity): Pick<Axis, "low" | "high"> | undefined {
  const like = session.state.value?.histograms.find(({ axis }) => axis?.quantity === quantity);
  const period = { low: 0, high: Math.round(1e6 / session.description.pulse_hz) };
  return quantity === "tof" ? period : (like?.axis ?? undefined);
}

function AxisFields({ session, axis }: { session: Session; axis: Partial<Axis> }) {
  const followQuantity = ({ form, value }: HTMLSelectElement) => {
    const range = value === axis.quantity ? axis : usualRange(session, value as Quantity);
    for (const end of ["low", "high"] as const) {
      (form?.elements.namedItem(end) as HTMLInputElement).value = String(range?.[end] ?? "");
    }
  };
  return (
    <>
      <Field label="Quantity">
        <select name="quantity" onChange={(event) => followQuantity(event.currentTarget)}>
          {Object.entries(QUANTITIES).map(([quantity, { label, unit }]) => (
            <option value={quantity} selected={quantity === axis.quantity}>
              {withUnit(label, unit)}
            </option>
          ))}
        </select>
      </Field>
      <div class="row">
        <Field label="From">
          <input name="low" type="number" step="any" required defaultValue={axis.low} />
        </Field>
        <Field label="To">
          <input name="high" type="number" step="any" required defaultValue={axis.high} />
        </Field>
        <Field label="Bins">
          <input name="bins" type="number" min={1} required defaultValue={axis.bins} />
        </Field>
      </div>
      <label>
        <input name="logarithmic" type="checkbox" defaultChecked={axis.logarithmic} /> Logarithmic
        bins
      </label>
    </>
  );
}

function SourceFields({ session, start }: Pick<Props, "session" | "start">) {
  return (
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
  );
}

function axisFrom(answers: Answers): Axis {
  return {
    quantity: answers("quantity") as Quantity,
    low: Number(answers("low")),
    high: Number(answers("high")),
    bins: Number(answers("bins")),
    logarithmic: answers("logarithmic") !== "",
  };
}

/** Adds or rebins a histogram that has an axis. */
export function HistogramDialog({ session, start, region, onSaved, onClose }: Props) {
  const rebinning = start.id !== undefined;
  const run = session.state.value?.run;
  const running = run?.state === "stopping" ? undefined : run?.id;
  // The run that was going on when a backfill was asked for.
  const [filling, setFilling] = useState<number>();
  // The page renders often. Fields that are made once keep what is being typed into them.
  const fields = useMemo(() => {
    const axis = { quantity: "tof", ...usualRange(session, "tof"), bins: 1000 } as const;
    return (
      <>
        <Field label="Name">
          <input name="name" required readOnly={rebinning} defaultValue={start.name} />
        </Field>
        <AxisFields session={session} axis={start.axis ?? axis} />
        {!region && <SourceFields session={session} start={start} />}
      </>
    );
  }, []);
  const save = async (answers: Answers) => {
    const name = answers("name");
    if (!rebinning && session.state.value?.histograms.some((one) => one.name === name)) {
      notify("bad", `There is a histogram '${name}' already.`);
      return false;
    }
    const monitor = answers("monitor") || undefined;
    const groups_per_bank = monitor ? 0 : Number(answers("groups"));
    const backfill = filling !== undefined;
    if (backfill && filling !== running) {
      notify("bad", `Run ${filling} has ended, so it cannot be filled. Untick that to go on.`);
      return false;
    }
    const spec = { name, axis: axisFrom(answers), groups_per_bank, monitor, region, backfill };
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
