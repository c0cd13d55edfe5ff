import assert from "node:assert/strict";
import { test } from "node:test";
import type { Bank } from "../src/api/types";
import { maskedPieces, pixelId, pixelsAmong } from "../src/plot/layout";

/** Each order, whether it alternates, and the ids of a bank of 3 by 2 from its bottom left. */
const CASES: [Bank["id_order"], boolean, number[]][] = [
  [["right", "up"], false, [1, 2, 3, 4, 5, 6]],
  [["left", "down"], false, [6, 5, 4, 3, 2, 1]],
  [["right", "down"], true, [6, 5, 4, 1, 2, 3]],
  [["up", "right"], false, [1, 3, 5, 2, 4, 6]],
  [["down", "left"], false, [6, 4, 2, 5, 3, 1]],
  [["up", "left"], true, [5, 4, 1, 6, 3, 2]],
];

for (const [order, alternating, ids] of CASES) {
  void test(`ids that run ${order.join(", then ")} are found and masked where they lie`, () => {
    const size = { name: "a", source: "a", width: 3, height: 2 };
    const bank: Bank = { ...size, ids: [[1, 6]], id_order: order, alternating };
    const idAt = (cell: number) => pixelId(bank, [cell % 3, Math.floor(cell / 3)]);
    assert.deepEqual([0, 1, 2, 3, 4, 5].map(idAt), ids);

    const masked = maskedPieces(bank, [[3, 5]]).flatMap(([x, y, across, up]) =>
      Array.from({ length: across * up }, (_, step) => idAt(y * 3 + x + step * (up > 1 ? 3 : 1))),
    );
    assert.deepEqual(masked.sort(), [3, 4, 5]);
    assert.equal(pixelsAmong([bank], [[3, 5]]), 3);
  });
}
