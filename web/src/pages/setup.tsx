import { useMemo, useState } from "preact/hooks";
import type { Axis, Histogram, PendingChange, State } from "../api/types";
import { exact, measured, plural } from "../model/format";
import { formatRanges, parseRanges } from "../model/id-ranges";
import { axesOf, describeCuts, quantityOf } from "../model/physics";
import type { Session } from "../model/session";
import { Dialog, Field, NEEDS_STEER, type Answers } from "../parts/controls";
import { Panel } from "../parts/panel";
import { pixelsAmong } from "../plot/layout";
import { HistogramDialog } from "./histogram-dialog";

interface Props {
  session: Session;
  state: State;
}

function describeAxis(axis: Axis): string {
  const { label, unit } = quantityOf(axis);
  const bins = plural(axis.bins, axis.logarithmic ? "logarithmic bin" : "bin");
  const range = `${measured(axis.low, 8)} to ${measured(axis.high, 8)} ${unit}`.trim();
  return `${label}${axis.gravity ? " with gravity" : ""}, ${range}, ${bins}`;
}

function describeSource({ monitor, region_pixels, groups_per_bank, banks }: Histogram): string {
  if (monitor !== null) return monitor;
  if (region_pixels > 0) return `A region of ${plural(region_pixels, "pixel")}`;
  const named = banks.join(", ");
  if (groups_per_bank === 0) return named || "All banks";
  return `${named ? `${named}, each` : "Each bank"} in ${plural(groups_per_bank, "group")}`;
}

function Histograms({ session, state }: Props) {
  const [editing, setEditing] = useState<Partial<Histogram> | null>(null);
  const [removing, setRemoving] = useState<Histogram | null>(null);
  const disabled = !session.may("steer");
  const add = (
    <button class="apart" disabled={disabled} onClick={() => setEditing({})}>
      Add a histogram
    </button>
  );
  const remove = ({ name, id }: Histogram) =>
    session.command(
      { command: "remove_histogram", name, if_version: id },
      `The histogram ${name} ends`,
    );
  return (
    <Panel title="Histograms" controls={add}>
      <table>
        <tr>
          <th>Name</th>
          <th>Axis</th>
          <th colSpan={2}>Events of</th>
        </tr>
        {state.histograms.map((histogram) => (
          <tr key={histogram.name}>
            <td>{histogram.name}</td>
            <td>{axesOf(histogram).map(describeAxis).join("; ") || "Detector image"}</td>
            <td>{[describeSource(histogram), ...describeCuts(histogram)].join(", ")}</td>
            <td class="actions">
              {histogram.axis && histogram.region_pixels === 0 && (
                <button disabled={disabled} onClick={() => setEditing(histogram)}>
                  Rebin
                </button>
              )}
              {(histogram.axis ?? histogram.where) && (
                <button disabled={disabled} onClick={() => setRemoving(histogram)}>
                  Remove
                </button>
              )}
            </td>
          </tr>
        ))}
      </table>
      {editing && (
        <HistogramDialog session={session} start={editing} onClose={() => setEditing(null)} />
      )}
      {removing !== null && (
        <Dialog
          title={`Remove ${removing.name}?`}
          action="Remove"
          onSubmit={() => remove(removing)}
          onClose={() => setRemoving(null)}
        >
          <p>It stops counting for everyone. Runs keep what it has counted.</p>
        </Dialog>
      )}
    </Panel>
  );
}

function Mask({ session, state }: Props) {
  // An edit begins from one state, and is refused if someone else has changed that since.
  const [editing, setEditing] = useState<State | null>(null);
  const pixels = useMemo(
    () => pixelsAmong(session.description.banks, state.mask),
    [session, state],
  );
  const save = (answers: Answers, { mask_version: if_version }: State) => {
    const mask = parseRanges(answers("mask"));
    return (
      mask !== null &&
      session.command({ command: "set_mask", mask, if_version }, "The mask changes")
    );
  };
  const change = (
    <button class="apart" disabled={!session.may("steer")} onClick={() => setEditing(state)}>
      Change the mask
    </button>
  );
  return (
    <Panel title="Mask" controls={change}>
      <p class="clipped">
        {pixels === 0
          ? "No pixel is masked."
          : `${exact(pixels)} masked: ${formatRanges(state.mask)}`}
      </p>
      <p class="muted">To mask a shape, draw it on the detector image and press Mask.</p>
      {editing && (
        <Dialog
          title="Change the mask"
          action="Apply"
          onSubmit={(answers) => save(answers, editing)}
          onClose={() => setEditing(null)}
        >
          <Field label="Pixel ids and ranges, such as 5, 100-199">
            <textarea name="mask" rows={6} defaultValue={formatRanges(editing.mask)} />
          </Field>
        </Dialog>
      )}
    </Panel>
  );
}

function Vetoes({ session, state }: Props) {
  const [editing, setEditing] = useState<State | null>(null);
  const bitsOf = ({ veto_mask }: State) => `0x${veto_mask.toString(16)}`;
  const save = (answers: Answers, { mask_version: if_version }: State) =>
    session.command(
      { command: "set_veto_mask", veto_mask: Number(answers("bits")), if_version },
      "The vetoes change",
    );
  const change = (
    <button class="apart" disabled={!session.may("steer")} onClick={() => setEditing(state)}>
      Change the vetoes
    </button>
  );
  return (
    <Panel title="Vetoes" controls={change}>
      <p>A pulse is left out if its veto bits overlap {bitsOf(state)}.</p>
      {editing && (
        <Dialog
          title="Change the vetoes"
          action="Apply"
          onSubmit={(answers) => save(answers, editing)}
          onClose={() => setEditing(null)}
        >
          <Field label="Veto bits, such as 0x3">
            <input
              name="bits"
              required
              pattern="0x[0-9a-fA-F]{1,8}|\d{1,10}"
              defaultValue={bitsOf(editing)}
            />
          </Field>
        </Dialog>
      )}
    </Panel>
  );
}

function describeChange({ at, command, name, by }: PendingChange): string {
  const what = {
    set_mask: "The mask changes",
    set_veto_mask: "The vetoes change",
    set_histogram: `The histogram ${name} is added or rebinned`,
    remove_histogram: `The histogram ${name} ends`,
    set_description: "The description changes",
  }[command];
  return `${what} at pulse ${at}${by && `, as ordered by ${by}`}.`;
}

function Pending({ state }: { state: State }) {
  if (state.pending.length === 0) return null;
  return (
    <Panel title="Pending">
      {state.pending.map((change) => (
        <p class="warn">{describeChange(change)}</p>
      ))}
    </Panel>
  );
}

export function SetupPage({ session }: { session: Session }) {
  const state = session.state.value;
  if (!state) return null;
  return (
    <main class="sheet">
      {!session.may("steer") && <p class="muted">You can look, but not change. {NEEDS_STEER}</p>}
      {!state.live && (
        <p class="muted">No pulses are coming. These settings hold from the next one.</p>
      )}
      <Pending state={state} />
      <Histograms session={session} state={state} />
      <Mask session={session} state={state} />
      <Vetoes session={session} state={state} />
    </main>
  );
}
