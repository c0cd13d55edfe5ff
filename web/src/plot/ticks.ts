/** About `most` round values from `low` to `high`, at least `leastStep` apart. */
export function linearTicks(low: number, high: number, most: number, leastStep = 0): number[] {
  const rough = Math.max((high - low) / most, leastStep);
  if (!(rough > 0 && rough < Infinity)) return [];
  const unit = 10 ** Math.floor(Math.log10(rough));
  const step = unit * ([1, 2, 5].find((factor) => factor * unit >= rough) ?? 10);
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, k) => (first + k) * step);
}

/** The same for a logarithmic axis, which may span anything from a sliver to many decades. */
export function logTicks(low: number, high: number, most: number): number[] {
  if (!(low > 0 && high < Infinity)) return [];
  if (high / low < 8) return linearTicks(low, high, most);
  const factors = Math.log10(high / low) * 3 > most ? [1] : [1, 2, 5];
  const ticks: number[] = [];
  for (let power = Math.floor(Math.log10(low)); 10 ** power <= high; power++) {
    ticks.push(...factors.map((factor) => factor * 10 ** power));
  }
  return ticks.filter((tick) => tick >= low && tick <= high);
}

/** Either kind. One tick would give no scale, so there are two even where that is over `most`. */
export function twoOrMoreTicks(low: number, high: number, log: boolean, most: number): number[] {
  const ticksFor = (wanted: number) => (log ? logTicks : linearTicks)(low, high, wanted);
  const tries = [most, ...[2, 3, 4, 5, 6].filter((wanted) => wanted > most)].map(ticksFor);
  return tries.find((ticks) => ticks.length > 1) ?? [];
}
