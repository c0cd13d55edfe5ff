import { useMemo } from "preact/hooks";
import type { Recipe } from "../api/types";
import { axesOf } from "../model/physics";
import { adjust, route } from "../model/route";
import type { Session } from "../model/session";
import { Dialog, Field, named, type Answers, type Option } from "../parts/controls";

type Kind = "text" | "number" | "flag" | "per" | "spectrum";
type Key = [key: string, label: string, kind: Kind];

/** The keys of a recipe, in sections and rows. */
const SECTIONS: [title: string, rows: Key[][]][] = [
  [
    "Runs",
    [
      [
        ["background", "Background runs", "text"],
        ["background_scale", "Background's factor", "number"],
      ],
      [
        ["reference", "Reference runs", "text"],
        ["reference_background", "Reference's background runs", "text"],
      ],
      [
        ["also", "More sample runs", "text"],
        ["per", "Per", "per"],
        ["scale", "Scale", "number"],
      ],
    ],
  ],
  [
    "Small-angle scattering",
    [
      [
        ["incident", "Incident monitor", "spectrum"],
        ["transmitted", "Transmission monitor", "spectrum"],
      ],
      [
        ["empty_beam", "Empty beam run", "number"],
        ["thickness", "Thickness (cm)", "number"],
      ],
      [
        ["transmission_run", "Transmission run", "number"],
        ["background_transmission_run", "Background's transmission run", "number"],
      ],
    ],
  ],
  [
    "Published results",
    [
      [
        ["factor", "Multiply by", "text"],
        ["factor_run", "Factor's run", "number"],
      ],
      [
        ["resolution", "dQ from", "text"],
        ["resolution_run", "dQ's run", "number"],
      ],
    ],
  ],
  [
    "More",
    [
      [
        ["angle", "Angle of incidence (°)", "number"],
        ["asymmetry", "Asymmetry of periods up,down", "text"],
      ],
      [
        ["background_histogram", "Background's histogram", "text"],
        ["reference_histogram", "Reference's histogram", "text"],
      ],
      [
        ["density", "Per bin width", "flag"],
        ["ki_over_kf", "Times ki / kf", "flag"],
        ["coverage", "Coverage", "flag"],
      ],
    ],
  ],
];
const KEYS = SECTIONS.flatMap(([, rows]) => rows.flat());

export function describeRecipe(recipe: Recipe): string[] {
  return KEYS.filter(([key]) => key in recipe).map(([key, label, kind]) =>
    kind === "flag" ? label : `${label} ${String(recipe[key])}`,
  );
}

function Choice(props: { name: string; options: Option<string>[]; value: unknown }) {
  return (
    <select name={props.name}>
      {props.options.map(([value, label]) => (
        <option value={value} selected={value === props.value}>
          {label}
        </option>
      ))}
    </select>
  );
}

function fieldsFor(session: Session) {
  const { recipe = {}, curve, spectrum } = route.peek();
  const all = session.histograms.peek()?.filter(({ axis }) => axis) ?? [];
  const spectra = all.filter(
    (one) => one.monitor && String(axesOf(one).map((axis) => axis.quantity)) === "wavelength",
  );
  const monitors = session.makeup.monitors.map((name): Option<string> => [`monitor:${name}`, name]);
  const field = ([name, label, kind]: Key) => {
    const value = recipe[name];
    if (kind === "flag")
      return (
        <label>
          <input name={name} type="checkbox" defaultChecked={value === true} /> {label}
        </label>
      );
    const options: Option<string>[] =
      kind === "per" ? [["", "µAh"], ...monitors] : [["", "none"], ...named(spectra)];
    return (
      <Field label={label}>
        {kind === "per" || kind === "spectrum" ? (
          <Choice {...{ name, options, value }} />
        ) : (
          <input name={name} type={kind} step="any" defaultValue={String(value ?? "")} />
        )}
      </Field>
    );
  };
  return (
    <>
      <Field label="Of histogram">
        <Choice name="histogram" options={named(all)} value={curve ?? spectrum} />
      </Field>
      {SECTIONS.map(([title, rows], index) => (
        <details open={index === 0 || rows.flat().some(([key]) => key in recipe)}>
          <summary>{title}</summary>
          {rows.map((row) => (
            <div class="row">{row.map(field)}</div>
          ))}
        </details>
      ))}
    </>
  );
}

export function CurveDialog({ session, onClose }: { session: Session; onClose: () => void }) {
  // The page renders often. Fields that are made once keep what is being typed into them.
  const fields = useMemo(() => fieldsFor(session), []);
  const show = (answers: Answers) => {
    const recipe: Recipe = {};
    for (const [key, , kind] of KEYS) {
      const text = answers(key).trim();
      if (text !== "")
        recipe[key] =
          kind === "number" ? Number(text) : kind === "flag" || text.replace(/[\s,]+/g, ",");
    }
    adjust({ curve: answers("histogram") || undefined, recipe, curve_area: undefined });
    return true;
  };
  return (
    <Dialog title="Reduced curve" action="Show" onSubmit={show} onClose={onClose}>
      {fields}
      <p class="muted">It follows the sum that this page shows. The page's address keeps it.</p>
    </Dialog>
  );
}
