const grouped = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const PREFIXES = ["", "k", "M", "G", "T", "P"];
const NAMES_SHOWN = 6;

/** Every digit of a count. */
export function exact(count: number): string {
  return grouped.format(count);
}

/** A measurement, without trailing zeros. No digit before the point is rounded to a false zero. */
export function measured(value: number, digits = 4): string {
  const size = Math.abs(value);
  if (size >= 10 ** digits && size <= Number.MAX_SAFE_INTEGER) return value.toFixed(0);
  const rounded = Number(value.toPrecision(digits));
  return size !== 0 && (size < 1e-3 || size >= 1e9) ? rounded.toExponential() : String(rounded);
}

/** A short number for an axis, such as 2.5k. */
export function short(value: number, digits = 4): string {
  const power = Math.min(Math.floor(Math.log10(Math.abs(value)) / 3), PREFIXES.length - 1);
  if (!(power > 0)) return measured(value, digits);
  return measured(value / 1000 ** power, digits) + (PREFIXES[power] ?? "");
}

/** Three steady digits and a prefixed unit, such as "40.0 M". */
export function steady(value: number): string {
  const rounded = Number(value.toPrecision(3));
  const power = Math.min(Math.floor(Math.log10(Math.max(rounded, 1)) / 3), PREFIXES.length - 1);
  if (rounded === 0) return "0";
  return `${(rounded / 1000 ** power).toPrecision(3)} ${PREFIXES[power] ?? ""}`.trim();
}

const twoDigits = (value: number) => String(Math.floor(value)).padStart(2, "0");

export function duration(seconds: number): string {
  if (seconds > 0 && seconds < 1) return `${measured(seconds, 2)} s`;
  const rest = `${twoDigits((seconds / 60) % 60)}:${twoDigits(seconds % 60)}`;
  return seconds < 3600 ? rest : `${Math.floor(seconds / 3600)}:${rest}`;
}

/** The local time of day, from seconds since 1970. */
export function clock(time: number): string {
  const date = new Date(time * 1000);
  return [date.getHours(), date.getMinutes(), date.getSeconds()].map(twoDigits).join(":");
}

export function calendar(time: number): string {
  const date = new Date(time * 1000);
  const day = [date.getFullYear(), date.getMonth() + 1, date.getDate()].map(twoDigits).join("-");
  return `${day} ${clock(time)}`;
}

export function plural(count: number, noun: string): string {
  return `${exact(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function list(names: readonly string[]): string {
  const more = names.length - NAMES_SHOWN;
  return names.slice(0, NAMES_SHOWN).join(", ") + (more > 0 ? ` and ${more} more` : "");
}

export function withUnit(name: string, unit: string): string {
  return unit === "" ? name : `${name} (${unit})`;
}

/** All that a read-out gives of a fraction, and all that a 32-bit number has. */
const READ_DIGITS = 7;

/** A value as a read-out gives it. One that came `inSingle` precision shows that it is rounded. */
export function reading(value: number, inSingle = false): string {
  const rounded = inSingle && Math.abs(value) >= 10 ** READ_DIGITS;
  return rounded ? value.toExponential(READ_DIGITS - 1) : measured(value, READ_DIGITS);
}

/** The same with its error. It is NaN if there is none. */
export function withError(value: number, error: number, inSingle = false): string {
  return Number.isNaN(value) ? "no data" : `${reading(value, inSingle)} ± ${measured(error, 3)}`;
}

/** What follows the read-out of a cell that joins bins. */
export function joining(bins = 1): string {
  return bins > 1 ? ` (mean of ${plural(bins, "bin")})` : "";
}
