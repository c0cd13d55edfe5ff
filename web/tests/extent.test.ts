import assert from "node:assert/strict";
import { test } from "node:test";
import { coverage } from "../src/model/extent";

test("a bank's doubt is shown though another bank's is too great for a rate", () => {
  const amounts = (beam_doubt: number) => ({ seconds: 1, charge_uah: 1, monitors: {}, beam_doubt });
  const [near, far] = [amounts(0.05), amounts(0.2)];
  const picture = {
    ...{ run: 1, first_pulse: 0, last_pulse: 59, complete: true, total: 1, tiles: [] },
    histogram: {},
    exposure: far,
    divisors: { banks: { near, far }, summed: far },
  } as unknown as Parameters<typeof coverage>[0];
  assert.match(coverage(picture, "charge"), /rates ±5\.0%/);
});
