// Histograms with several axes: their map, its cuts, and the form that makes them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { coverageOf, download, launch, open, panel, press, shows } from "./browser";
import { Cluster, eventually, example } from "./cluster";

const rowsOf = ({ content }: { content: Buffer }) =>
  String(content)
    .trim()
    .split("\r\n")
    .map((row) => row.split(","));
const totalOf = (rows: string[][]) => rows.slice(1).reduce((sum, row) => sum + Number(row[4]), 0);

test("a map is zoomed, cut along either axis, and given a third axis", async (t) => {
  const cluster = await Cluster.start(await example("diffractometer"));
  t.after(() => cluster.close());
  await cluster.run("generate", "diffractometer", "--rate", "300k", "--seconds", "1", "--run");
  await cluster.run("recount", "diffractometer", "--run", "1");
  const browser = await launch();
  const page = await open(t, browser, `${cluster.signedIn}&instrument=diffractometer&sum=run:1`);
  t.after(() => browser.close());
  const [map, cut] = [panel(page, "Map"), panel(page, "Cut")];
  const countsIn = async (name: string) =>
    (await shows(coverageOf(page, name), /([\d,]+) counts/))[0] ?? 0;

  const all = await countsIn("Map");
  assert.equal(all, await countsIn("Spectrum"));
  const whole = rowsOf(await download(map, "CSV"));
  assert.deepEqual([whole.length - 1, totalOf(whole)], [61 * 500, all]);

  await map.locator("canvas").dragTo(map.locator("canvas"), {
    sourcePosition: { x: 200, y: 60 },
    targetPosition: { x: 400, y: 160 },
  });
  const part = await eventually(async () => {
    const counts = await countsIn("Map");
    assert(counts > 0 && counts < all && counts === (await countsIn("Cut")), `${counts}`);
    return counts;
  });
  await cut.getByLabel("Direction").selectOption("Along Scattering angle");
  const upright = rowsOf(await download(cut, "CSV"));
  assert.equal(totalOf(upright), part);
  assert.equal(new Set(upright.map((row) => row[0])).size, upright.length);
  assert.equal(new Set(upright.slice(1).map((row) => row[2])).size, 1);

  await page.getByRole("link", { name: "Setup" }).click();
  await press(page.getByRole("row", { name: "angle_and_d" }), "Rebin");
  const dialog = page.getByRole("dialog");
  await press(dialog, "One more axis");
  await dialog.getByLabel("Axis 3").selectOption("qy");
  for (const [name, value] of Object.entries({ low2: "-1", high2: "1", bins2: "20" }))
    await dialog.locator(`[name=${name}]`).fill(value);
  await press(dialog, "Rebin");
  await dialog.waitFor({ state: "hidden" });
  await cluster.run("generate", "diffractometer", "--rate", "300k", "--seconds", "1", "--run");
  await cluster.run("recount", "diffractometer", "--run", "2");
  await shows(panel(page, "Histograms"), "500 bins; Qy with gravity, -1 to 1 1/Å, 20 bins");

  await page.goto(`${cluster.url}#instrument=diffractometer&sum=run:1&area=[0,0,2,2]`);
  await shows(coverageOf(page, "Map"), "Run 1");
  await press(page, "Run totals");
  await eventually(() => assert.doesNotMatch(page.url(), /area=/, "its bins are others now"));
  await shows(coverageOf(page, "Map"), "Run 2");
  const everyLayer = await countsIn("Map");
  await map.getByLabel("Last layer").fill("9");
  await map.getByLabel("Last layer").press("Enter");
  await shows(map, "29 to 49 °");
  await eventually(async () => assert((await countsIn("Map")) < everyLayer / 2, "fewer layers"));
});

test("a sensor's slices are added in the dialog, and each is divided by its own charge", async (t) => {
  const cluster = await Cluster.start(await example("diffractometer"));
  t.after(() => cluster.close());
  const browser = await launch();
  const page = await open(t, browser, `${cluster.signedIn}&instrument=diffractometer`);
  t.after(() => browser.close());
  await page.getByRole("link", { name: "Setup" }).click();
  await press(page.getByRole("row", { name: "angle_and_d" }), "Rebin");
  const dialog = page.getByRole("dialog");
  await dialog.getByLabel("Quantity").selectOption("temperature (K)");
  for (const [name, value] of Object.entries({ low: "279", high: "283", bins: "4" }))
    await dialog.locator(`[name=${name}]`).fill(value);
  await press(dialog, "Rebin");
  await dialog.waitFor({ state: "hidden" });
  await cluster.run(
    "generate",
    "diffractometer",
    "--sample",
    "vanadium",
    "--seconds",
    "2",
    "--run",
  );
  await cluster.run("recount", "diffractometer", "--run", "1");

  await page.goto(`${cluster.url}#instrument=diffractometer&sum=run:1&per=charge`);
  await shows(coverageOf(page, "Map"), "Run 1");
  const cut = panel(page, "Cut");
  await cut.getByLabel("Direction").selectOption("Along temperature");
  await cut.locator("canvas").waitFor();
  assert.doesNotMatch(await panel(page, "Map").innerText(), /normalised|divide by/);
  const [headings, ...rows] = rowsOf(await download(cut, "CSV"));
  assert.equal(headings?.[0], "temperature from (K)");
  // The beam begins in the first two, before its neutrons arrive.
  const rates = rows.slice(2).map((row) => Number(row[6]));
  assert(rates.length > 1 && Math.max(...rates) < 1.02 * Math.min(...rates), String(rows));
  for (const row of rows.slice(0, 2).filter((one) => one[6] !== "")) {
    const [rate, error] = [Number(row[6]), Number(row[7])];
    assert(Math.abs(rate / Math.min(...rates) - 1) < 0.02 + error / rate, String(rows));
  }
});
