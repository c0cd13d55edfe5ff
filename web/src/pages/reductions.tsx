// A finished run's reductions, and the form that orders one.

import { signal } from "@preact/signals";
import { useMemo } from "preact/hooks";
import { describeError, instrumentPath, post } from "../api/http";
import type { Reduction, Run } from "../api/types";
import { withUnit } from "../model/format";
import { parseRanges } from "../model/id-ranges";
import { notify } from "../model/notices";
import { axesOf } from "../model/physics";
import { describeOptions } from "../model/reductions";
import { addressOf } from "../model/route";
import type { Session } from "../model/session";
import { Dialog, Field, NEEDS_STEER, useAsk, type Answers } from "../parts/controls";
import { useBinning } from "./histogram-dialog";

const EAGER_MS = 3000;
/** Most reductions are done in a moment, so the list looks more often just after an order. */
export const justOrdered = signal(false);

interface Props {
  session: Session;
  run: Run;
}

async function order({ session, run }: Props, body: object, outcome: string) {
  try {
    await post(`${instrumentPath(session.description.name)}/reductions/${run.id}`, body);
    justOrdered.value = true;
    setTimeout(() => (justOrdered.value = false), EAGER_MS);
    notify("good", outcome);
    return true;
  } catch (error) {
    notify("bad", describeError(error));
    return false;
  }
}

function filterFields({ description }: Session) {
  const number = (name: string, label: string) => (
    <Field label={label}>
      <input name={name} type="number" step="any" />
    </Field>
  );
  return (
    <details>
      <summary>Masks and filters</summary>
      <div class="row">
        <Field label="Masked ids, or none">
          <input name="mask" placeholder="as recorded" />
        </Field>
        <Field label="Veto bits">
          <input name="veto" placeholder="as recorded" pattern="\d+|0x[\da-fA-F]+" />
        </Field>
      </div>
      <div class="row">
        {number("seconds0", "After second")}
        {number("seconds1", "Before second")}
      </div>
      <div class="row">
        <Field label="Only while">
          <select name="sensor">
            {description.sensors.map(({ name, unit }) => (
              <option value={name}>{withUnit(name, unit)}</option>
            ))}
          </select>
        </Field>
        {number("sensor0", "Is at least")}
        {number("sensor1", "And under")}
      </div>
    </details>
  );
}

/** Null if the mask cannot be read. */
function filterFrom(answers: Answers) {
  const number = (name: string) => (answers(name) === "" ? null : Number(answers(name)));
  const range = (name: string) => {
    const ends = [number(`${name}0`), number(`${name}1`)];
    return ends.every((end) => end === null) ? null : ends;
  };
  const text = answers("mask").trim();
  const mask = parseRanges(text === "none" ? "" : text);
  if (!mask) return null;
  return {
    mask: text === "" ? null : mask,
    veto_mask: number("veto"),
    seconds: range("seconds"),
    sensors: range("sensor") && { [answers("sensor")]: range("sensor") },
  };
}

function ReduceDialog({ onClose, ...props }: Props & { onClose: () => void }) {
  const { fields, binningFrom } = useBinning({ session: props.session, start: {} });
  const filter = useMemo(() => filterFields(props.session), []);
  const save = (answers: Answers) => {
    const [binning, more] = [binningFrom(answers), filterFrom(answers)];
    if (binning === null || more === null) return false;
    return order(props, { ...binning, ...more }, `${binning.name} is ordered.`);
  };
  return (
    <Dialog title={`Reduce run ${props.run.id}`} action="Reduce" onSubmit={save} onClose={onClose}>
      {fields}
      {filter}
      <p class="muted">The result is kept beside the run. Its totals do not change.</p>
    </Dialog>
  );
}

export function ReduceButton(props: Props) {
  const ask = useAsk();
  const steers = props.session.may("steer");
  if (props.run.state !== "finished" || props.run.deleted || props.run.cancelled) return null;
  return (
    <button
      disabled={!steers}
      title={steers ? undefined : NEEDS_STEER}
      onClick={() => ask((close) => <ReduceDialog {...props} onClose={close} />)}
    >
      Reduce
    </button>
  );
}

export function ReductionLine({ reduction, ...props }: Props & { reduction: Reduction }) {
  const ask = useAsk();
  const { id, name, state, progress, error, monitor } = reduction;
  const panel =
    axesOf(reduction).length > 1
      ? "map"
      : monitor
        ? "monitor"
        : reduction.axis
          ? "spectrum"
          : "image";
  const view = {
    instrument: props.session.description.name,
    sum: `run:${props.run.id}`,
    [panel]: name,
  };
  const remove = () => order(props, { remove: id }, `${name} is removed.`);
  const askToRemove = () =>
    ask((close) => (
      <Dialog title={`Remove ${name}?`} action="Remove" onSubmit={remove} onClose={close}>
        <p>It can be made again only while the run's raw events are kept.</p>
      </Dialog>
    ));
  return (
    <div class="reduction" role="group" aria-label={`Reduction ${name}`}>
      {state === "done" ? <a href={addressOf(view)}>{name}</a> : name}
      {state === "pending" && <progress value={progress} />}
      <span class={error ? "bad" : "muted"}>{error ?? describeOptions(reduction.options)}</span>
      {props.session.may("steer") && <button onClick={askToRemove}>Remove</button>}
    </div>
  );
}
