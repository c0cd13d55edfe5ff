import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { Axis, Recipe, Rectangle, View } from "../api/types";
import { sourceOf } from "../model/curve-cells";
import { saveCurve } from "../model/downloads";
import { list } from "../model/format";
import { useShownBinning } from "../model/hooks";
import { axesIn, axesOf } from "../model/physics";
import { adjust, route } from "../model/route";
import type { Session } from "../model/session";
import { subjectOf, useRebin, zoomedPart } from "../model/zoom";
import { CurveDialog, describeRecipe } from "../pages/curve-dialog";
import { CompareField } from "../parts/compare-field";
import { Dialog, Field, ScaleSwitch, type Answers } from "../parts/controls";
import { Panel } from "../parts/panel";
import { CurvePlot, isMap, useCurve } from "./curve-plot";

const MAP_CELLS = 128;

function Files({ name, view, axes }: { name: string; view: View; axes: string[] }) {
  const [asking, setAsking] = useState(false);
  const difc = useMemo(
    () => <input name="difc" required placeholder="One, or one for each row" />,
    [],
  );
  const last = axes.at(-1) ?? "";
  const formats = [
    ["xye", "XYE", axes.length === 1],
    ["gsas", "GSAS", ["tof", "d_spacing"].includes(last)],
    ["nxcansas", "NXcanSAS", ["q", "qx,qy"].includes([...axes].sort().join())],
    ["orso", "ORSO", last === "qz"],
  ] as const;
  const save = (format: string) =>
    format === "gsas" && last !== "tof" ? setAsking(true) : saveCurve(name, view, { format });
  const saveGsas = (answers: Answers) => {
    saveCurve(name, view, { format: "gsas", difc: answers("difc") });
    return true;
  };
  return (
    <>
      <span class="downloads">
        {formats.map(
          ([format, label, fits]) => fits && <button onClick={() => save(format)}>{label}</button>,
        )}
      </span>
      {asking && (
        <Dialog
          title="Save for GSAS"
          action="Save"
          onSubmit={saveGsas}
          onClose={() => setAsking(false)}
        >
          <Field label="DIFC of your instrument parameters (µs/Å)">{difc}</Field>
        </Dialog>
      )}
    </>
  );
}

/** Tells what is assumed of the runs that are laid over a curve, which may be other samples'. */
function OtherRuns({ recipe }: { recipe: Recipe }) {
  const assumed = Object.entries({
    transmission_run: "the transmission that it measured itself",
    thickness: "the same thickness",
    angle: "the same angle",
  }).flatMap(([key, words]) => (key in recipe ? words : []));
  return assumed.length > 0 ? <p class="warn">Each other run is given {list(assumed)}.</p> : null;
}

export function Curves({ session, histogram }: { session: Session; histogram: string }) {
  const { recipe = {}, curve_area: area, compare, counts = "linear" } = route.value;
  const [changing, setChanging] = useState(false);
  const spec = session.histograms.value?.find(({ name }) => name === histogram);
  const [across, up] = [...axesOf(spec ?? {})].reverse();
  const [x, y, width, height] = area ?? [0, 0, across?.bins ?? 1, up?.bins ?? 1];
  const view: View = {
    ...session.viewOf(histogram),
    curve: recipe,
    bank: spec?.groups_per_bank ? route.value.bank : undefined,
    ...(area && { x, width }),
    ...(area && up && { y, height }),
  };
  const cells = { rows: MAP_CELLS, columns: Math.max(Math.floor(4096 / height), MAP_CELLS) };
  // Only the curve itself tells whether it is drawn as lines, and along what.
  const [along, setAlong] = useState<Axis>();
  const binning = useShownBinning(session, spec);
  const source = along && binning && sourceOf(along, binning, recipe);
  const zoomed = source ? zoomedPart(subjectOf("Curve", histogram), view, along, source) : {};
  // The gateway drops an axis that has one cell, and the lines would then run along the other.
  const part = up && (zoomed.width ?? zoomed.height) === 1 ? {} : zoomed;
  // The rows of a histogram with one axis are its groups, which are added up unless asked for.
  const shown = up
    ? { cells: { ...cells, ...part } }
    : { cells: { columns: cells.columns, ...part }, runs: compare };
  const { curves, downloads } = useCurve(session, view, shown);
  const own = curves[0]?.value;
  const drawnAlong = own && !isMap(own) ? axesIn(own).at(-1) : undefined;
  useLayoutEffect(() => {
    if (own) setAlong(drawnAlong);
  }, [Boolean(own), drawnAlong?.quantity, drawnAlong?.sensor]);
  useRebin(spec, { curve_area: undefined });
  const [wide, high] = [Math.ceil(width / cells.columns), Math.ceil(height / cells.rows)];
  const onArea = (chosen?: Rectangle) => {
    // Qz falls as the wavelength rises.
    const columns = own?.axes.at(-1)?.cells ?? 0;
    const [left = 0, bottom = 0, taken = 0, rows = 0] = chosen ?? [];
    const first = recipe.angle === undefined ? left : columns - left - taken;
    adjust({
      curve_area: chosen && [x + first * wide, y + bottom * high, taken * wide, rows * high],
    });
  };
  const axes = own?.axes.map(({ quantity, name }) => quantity ?? name);
  const controls = (
    <>
      <button onClick={() => setChanging(true)}>Change</button>
      <button onClick={() => adjust({ curve: undefined })}>Close</button>
      <ScaleSwitch value={counts} onChange={(scale) => adjust({ counts: scale })} />
      {!up && <CompareField />}
      {area && <button onClick={() => onArea()}>Zoom out</button>}
      <span class="muted">
        {[histogram, view.bank ?? [], describeRecipe(recipe)].flat().join(" · ")}
      </span>
      {axes && <Files name={session.description.name} view={view} axes={axes} />}
    </>
  );
  return (
    <Panel title="Curve" shown={histogram} class="curves" controls={controls} downloads={downloads}>
      <CurvePlot curves={curves} log={counts === "log"} onArea={onArea} />
      {curves.length > 1 && <OtherRuns recipe={recipe} />}
      {changing && <CurveDialog session={session} onClose={() => setChanging(false)} />}
    </Panel>
  );
}
