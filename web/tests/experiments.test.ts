// The examples' experiments, watched on the page while they run.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { coverageOf, download, launch, open, panel, pointAt, press, shows } from "./browser";
import { Cluster, eventually, example } from "./cluster";

/** A whole experiment takes a quarter of a minute on an idle machine. */
const EXPERIMENT_MS = 120_000;

async function watch(t: TestContext, instrument: string, script: string, address = "") {
  const cluster = await Cluster.start(await example(instrument));
  const browser = await launch();
  const page = await open(t, browser, `${cluster.url}#instrument=${instrument}${address}`);
  t.after(() => Promise.all([cluster.close(), browser.close()]));
  const child = cluster.experiment(script);
  const ending = async () => assert.equal(await child.ended, 0, child.errors);
  return { cluster, page, ending };
}

test("a rotation scan's sum grows with each angle, and has a coverage", async (t) => {
  const { page, ending } = await watch(t, "crystal", "rotation_scan", "&tab=runs");
  await page.getByRole("link", { name: "Show its sum" }).click({ timeout: EXPERIMENT_MS });
  await press(page, "Reduced curve");
  const dialog = page.getByRole("dialog");
  await dialog.getByLabel("Of histogram").selectOption("h0l");
  await dialog.getByText("Small-angle scattering").click();
  await dialog.getByLabel("Incident monitor").selectOption("monitor");
  await press(dialog, "Show");
  await ending();
  for (const name of ["Detector", "Map", "Curve"])
    await shows(coverageOf(page, name), "18 runs from 1 to 18");

  const curve = panel(page, "Curve");
  const heading = async () => (await download(curve, "CSV")).content.toString().split("\n")[0];
  assert.match((await heading()) ?? "", /value \(1\/sr\)/);
  await press(curve, "Change");
  await dialog.getByText("More", { exact: true }).click();
  await dialog.getByLabel("Coverage").check();
  await press(dialog, "Show");
  await shows(curve, "Incident monitor monitor · Coverage");
  await shows(coverageOf(page, "Curve"), "18 runs from 1 to 18");
  assert.match((await heading()) ?? "", /value \(sr\*counts\)/);
});

test("a Bragg-edge image is divided by the open beam", async (t) => {
  const recipe = encodeURIComponent(JSON.stringify({ reference: "1" }));
  const address = `&sum=run&curve=edge&recipe=${recipe}`;
  const { page, ending } = await watch(t, "imaging", "bragg_edge", address);
  await ending();
  await shows(coverageOf(page, "Map"), /Run 2 .*4\.06 ≤ Wavelength/);
  const valueAt = async (across: number) =>
    Number(/: ([\d.]+)/.exec((await pointAt(panel(page, "Curve"), across, 0.5))[0] ?? "")?.[1]);
  await eventually(async () => {
    const [iron, copper] = [await valueAt(9.5 / 32), await valueAt(24.5 / 32)];
    // They are 0.8 ± 0.06 and 0.3 ± 0.03, and the open beam beside them is 1.
    assert(iron > 0.48 && iron < 1.15 && copper > 0.1 && copper < 0.48, `${iron}, ${copper}`);
  });
});

test("a strain map fills the results", async (t) => {
  const { page, ending } = await watch(t, "engineering", "strain_map");
  await ending();
  const results = panel(page, "Results");
  await shows(results, /Run 15.*strain_map/s);
  await eventually(async () => {
    const [text = ""] = await pointAt(results, 0.5, 0.15);
    assert(Math.abs(Number(/: ([\d,.]+)/.exec(text)?.[1]?.replace(",", "")) - 1000) < 50, text);
  });
});
