import { useMemo, useState } from "preact/hooks";
import type { Recipe, Rectangle, View } from "../api/types";
import { saveCurve } from "../model/downloads";
import { list } from "../model/format";
import { axesOf } from "../model/physics";
import { adjust, route } from "../model/route";
import type { Session } from "../model/session";
import { useRebin } from "../model/zoom";
import { CurveDialog, describeRecipe } from "../pages/curve-dialog";
import { CompareField } from "../parts/compare-field";
import { Dialog, Field, ScaleSwitch, type Answers } from "../parts/controls";
import { Panel } from "../parts/panel";
import { CurvePlot, useCurve } from "./curve-plot";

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
  // The rows of a histogram with one axis are its groups, which are added up unless asked for.
  const shown = up ? { cells } : { cells: { columns: cells.columns }, runs: compare };
  const { curves, downloads } = useCurve(session, view, shown);
  useRebin(spec, { curve_area: undefined });
  const [wide, high] = [Math.ceil(width / cells.columns), Math.ceil(height / cells.rows)];
  const onArea = (part?: Rectangle) => {
    // Qz falls as the wavelength rises.
    const columns = curves[0]?.value?.axes.at(-1)?.cells ?? 0;
    const [left = 0, bottom = 0, taken = 0, rows = 0] = part ?? [];
    const first = recipe.angle === undefined ? left : columns - left - taken;
    adjust({
      curve_area: part && [x + first * wide, y + bottom * high, taken * wide, rows * high],
    });
  };
  const axes = curves[0]?.value?.axes.map(({ quantity, name }) => quantity ?? name);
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
    <Panel title="Curve" class="curves" controls={controls} downloads={downloads}>
      <CurvePlot curves={curves} log={counts === "log"} onArea={onArea} />
      {curves.length > 1 && <OtherRuns recipe={recipe} />}
      {changing && <CurveDialog session={session} onClose={() => setChanging(false)} />}
    </Panel>
  );
}
