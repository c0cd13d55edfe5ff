import type { IdRange } from "../api/types";
import { notify } from "./notices";

export function formatRanges(ranges: IdRange[]): string {
  return ranges.map(([first, last]) => (first === last ? first : `${first}-${last}`)).join(", ");
}

const GROUPED = String.raw`[1-9]\d{0,2}(?:,\d{3})+`;
/** A word that could be one id or range as well as several, or has a zero that gives it away. */
const THOUSANDS = new RegExp(
  String.raw`(?<!\S)(?:${GROUPED}(?:-(?:${GROUPED}|\d+))?|\d+-${GROUPED})(?=,?(?!\S))|\b[1-9]\d{0,2},0\d\d\b`,
);

/** Reads "5, 100-199". Returns null, and says why, if a part is neither an id nor a range. */
export function parseRanges(text: string): IdRange[] | null {
  const words = text.replace(/\s*[-–]\s*/g, "-");
  const [thousands] = THOUSANDS.exec(words)?.[0].match(GROUPED) ?? [];
  if (thousands) {
    const cure = "Leave the comma out, or put a space after it.";
    notify(
      "bad",
      `"${thousands}" seems to have a thousands separator, but commas separate ids. ${cure}`,
    );
    return null;
  }
  const ranges: IdRange[] = [];
  for (const part of words.split(/[\s,]+/).filter(Boolean)) {
    const [, first, last = first] = /^(\d+)(?:-(\d+))?$/.exec(part) ?? [];
    if (!(Number(first) <= Number(last))) {
      notify("bad", `"${part}" is neither a pixel id nor a rising range such as 100-199.`);
      return null;
    }
    ranges.push([Number(first), Number(last)]);
  }
  return ranges;
}
