// The part of a histogram's form that keeps only the events in ranges of other quantities.

import { useMemo, useState } from "preact/hooks";
import type { Quantity, Where } from "../api/types";
import { withUnit } from "../model/format";
import { notify } from "../model/notices";
import { isOfPulse, QUANTITIES } from "../model/physics";
import { Field, type Answers } from "../parts/controls";

const MAX_CUTS = 8;
const NUMBER = String.raw`[\-+]?(\d+\.?\d*|\.\d+)([eE][\-+]?\d+)?`;

export const takesVector = (quantity?: string) => /^([hkl]|q_lab_.)$/.test(quantity ?? "");

export function VectorField(props: { name: string; quantity?: string; vector?: number[] }) {
  return (
    <Field label="Along">
      <input
        name={props.name}
        placeholder="such as 1 1 0"
        pattern={String.raw`\s*${NUMBER}([\s,]+${NUMBER}){2}\s*`}
        defaultValue={props.vector?.join(" ")}
        disabled={!takesVector(props.quantity)}
      />
    </Field>
  );
}

export function vectorFrom(text: string): number[] | undefined {
  const words = text.split(/[\s,]+/).filter(Boolean);
  return words.length > 0 ? words.map(Number) : undefined;
}

function CutFields({ index, start }: { index: number; start: Where }) {
  const [chosen = "wavelength", cut] = Object.entries(start)[index] ?? [];
  const choices = Object.entries(QUANTITIES).filter(
    ([quantity]) => !isOfPulse({ quantity: quantity as Quantity }),
  );
  const followQuantity = ({ form, value }: HTMLSelectElement) => {
    const vector = form?.elements.namedItem(`cut_vector${index}`) as HTMLInputElement;
    vector.disabled = !takesVector(value);
  };
  return (
    <>
      <Field label={`Range ${index + 1}`}>
        <select name={`cut${index}`} onChange={(event) => followQuantity(event.currentTarget)}>
          {choices.map(([quantity, { label, unit }]) => (
            <option value={quantity} selected={quantity === chosen}>
              {withUnit(label, unit)}
            </option>
          ))}
        </select>
      </Field>
      <div class="row">
        {["At least", "Below"].map((label, end) => (
          <Field label={label}>
            <input
              name={`cut_end${end}${index}`}
              type="number"
              step="any"
              defaultValue={cut?.range[end] ?? undefined}
            />
          </Field>
        ))}
        <VectorField name={`cut_vector${index}`} quantity={chosen} vector={cut?.vector} />
      </div>
    </>
  );
}

export function useCuts(start: Where = {}) {
  const [count, setCount] = useState(Object.keys(start).length);
  // The page renders often. Fields that are made once keep what is being typed into them.
  const all = useMemo(
    () =>
      Array.from({ length: MAX_CUTS }, (_, at) => <CutFields key={at} index={at} start={start} />),
    [],
  );
  /** Null, after a notice, if two ranges are of one quantity. */
  const whereFrom = (answers: Answers): Where | undefined | null => {
    const where: Where = {};
    for (let index = 0; index < count; ++index) {
      const quantity = answers(`cut${index}`) as Quantity;
      if (where[quantity]) {
        notify("bad", `Two ranges are of ${QUANTITIES[quantity].label}.`);
        return null;
      }
      const end = (which: number) => {
        const text = answers(`cut_end${which}${index}`);
        return text === "" ? null : Number(text);
      };
      const vector = vectorFrom(answers(`cut_vector${index}`));
      where[quantity] = { range: [end(0), end(1)], vector, gravity: start[quantity]?.gravity };
    }
    return count > 0 ? where : undefined;
  };
  const fields = (
    <>
      {all.slice(0, count)}
      <div class="row">
        <button type="button" disabled={count === MAX_CUTS} onClick={() => setCount(count + 1)}>
          One more range
        </button>
        <button type="button" disabled={count === 0} onClick={() => setCount(count - 1)}>
          One range fewer
        </button>
      </div>
    </>
  );
  return { whereFrom, fields };
}
