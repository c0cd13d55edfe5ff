// Past runs overlaid and subtracted, reductions, curves, slices, and zoom.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser, Locator } from "playwright-core";
import { THEME } from "../src/plot/theme";
import {
  coverageOf,
  download,
  dragOver,
  launch,
  linkOf,
  open,
  panel,
  plotReads,
  pointAt,
  press,
  shows,
} from "./browser";
import { eventually, type Cluster } from "./cluster";
import { KnownSources, settled, startKnownRun } from "./known-run";

let cluster: Cluster;
let browser: Browser;

// Run 2 has 10 pulses of the same kind as run 1's 25.
before(async () => {
  cluster = await startKnownRun();
  const sources = await KnownSources.join(cluster);
  await cluster.run("run", "start", "known", "--at=200", "--title=second");
  await cluster.run("run", "stop", "known", "--at=210", "--no-wait");
  sources.play(200, 210);
  await sources.signOff();
  await settled(cluster, 2);
  browser = await launch();
});

after(async () => {
  await browser.close();
  await cluster.close();
});

const view = (t: TestContext, more: string, touch = false) =>
  open(t, browser, `${cluster.signedIn}&instrument=known&${more}`, touch);

test("a past run is laid over the spectrum, and subtracted with both runs' errors", async (t) => {
  const page = await view(t, "sum=run:2&per=charge");
  await shows(
    page.getByLabel("Shown run"),
    "Showing run 2 second Audit: equal. Recount: not done.",
  );
  const spectrum = panel(page, "Spectrum");
  await spectrum.getByLabel("Other runs").fill("1 9");
  await spectrum.getByLabel("Other runs").press("Enter");
  await plotReads(
    spectrum,
    0.15,
    "1500: Shown 8 ± 1.26 · Run 1 8 ± 0.8 · Run 9: known has no run 9 no data",
  );
  const both = await download(spectrum, "CSV");
  assert.equal(both.name, "known-tof-with-runs-1-run-2-pulses-200-209.csv");
  assert.match(
    String(both.content),
    /,plot\r\n.*1000,2000,40,[^\n]*,Shown\r\n.*1000,2000,100,[^\n]*,Run 1\r\n/s,
  );
  await spectrum.getByLabel("Subtract").check();
  await plotReads(spectrum, 0.15, "1500: 0 ± 1.5");
  await shows(spectrum, "less run 1");
  assert.equal(
    (await download(spectrum, "CSV")).name,
    "known-tof-less-run-1-run-2-pulses-200-209.csv",
  );
});

test("raw counts are laid over each other, and never subtracted", async (t) => {
  const page = await view(t, "sum=run:2&per=charge&compare=[1]&subtract=true");
  const spectrum = panel(page, "Spectrum");
  await shows(spectrum, "less run 1");
  await press(page, "Raw");
  await plotReads(spectrum, 0.15, "1500: Shown 40 ± 6.32 · Run 1 100 ± 10");
  await press(page, "Per µAh");
  await plotReads(spectrum, 0.15, "1500: Shown 8 ± 1.26 · Run 1 8 ± 0.8");
  await press(page, "Raw");
  await spectrum.getByLabel("Subtract").check();
  await plotReads(spectrum, 0.15, "1500: 0 ± 1.5");
  assert.match(await linkOf(page), /per=charge/);
});

test("a logarithmic bin has one centre, and a curve's zoom is in the address", async (t) => {
  const first = await view(t, "sum=run:1&spectrum=wavelength&curve=wavelength");
  for (const name of ["Spectrum", "Curve"]) await plotReads(panel(first, name), 0.45, /^0\.55: /);
  await dragOver(panel(first, "Curve"), 0.27, 0.49);
  await eventually(() => assert.match(first.url(), /ranges=/));
  const curve = panel(await open(t, browser, first.url()), "Curve");
  await plotReads(curve, 0.95, /^0\.55: /);
});

test("a map tells the bin under the pointer, and greys one that has no value", async (t) => {
  const axes = ["--axis=sensor=temperature:0:800:8", "--axis=tof:0:10000:2"];
  await cluster.run("reduce", "known", "ramp", "--run=2", ...axes);
  const page = await view(t, "sum=run:2&per=charge&curve=ramp");
  for (const map of [panel(page, "Map"), panel(page, "Curve")]) {
    const reads = (down: number, wanted: RegExp) =>
      eventually(async () => assert.match((await pointAt(map, 0.3, down)).join(" "), wanted));
    await reads(0.49, /^Time of flight 0 to 5000 µs, temperature 300 to 400 K: 8 ± 1.26 #/);
    await reads(0.1, new RegExp(`K: no data ${THEME.masked}$`));
  }
  const cut = panel(page, "Cut");
  await cut.getByLabel("Direction").selectOption("Along temperature");
  await eventually(() => assert.match(page.url(), /cut=upright/));
  const again = await open(t, browser, page.url());
  await plotReads(panel(again, "Cut"), 0.44, /^350: /);
  const names = [];
  for (const name of ["Map", "Cut", "Curve"])
    names.push((await download(panel(again, name), "CSV")).name);
  assert.deepEqual(
    names,
    ["", "-cut-along-temperature", "-curve"].map(
      (word) => `known-ramp${word}-run-2-pulses-200-209.csv`,
    ),
  );
});

test("a run is reduced from the list of runs, and its link shows the result", async (t) => {
  const page = await view(t, "tab=runs");
  await press(page.getByRole("row", { name: "Run 1" }), "Reduce");
  const dialog = page.getByRole("dialog");
  await dialog.getByText("Masks and filters").click();
  const form = { name: "warm", high: "10000", bins: "2", mask: "131", sensor0: "250" };
  for (const [name, value] of Object.entries(form))
    await dialog.locator(`[name=${name}]`).fill(value);
  await press(dialog, "Reduce");
  await shows(page.getByLabel("Reduction warm"), "1 id masked, temperature from 250");
  await page.getByRole("link", { name: "warm" }).click();
  await shows(coverageOf(page, "Spectrum"), "Run 1 · 70 counts · 1.4 s · 7 µAh");
  await shows(panel(page, "Spectrum"), "warm is reduced with: 1 id masked, temperature from 250.");
  await cluster.run(
    "reduce",
    "known",
    "hot",
    "--run=1",
    "--axis=tof:0:10000:2",
    "--where=temperature=900:",
  );
  await shows(panel(await view(t, "sum=run:1&spectrum=hot"), "Spectrum"), "No pulse passed that.");
});

test("a curve is made in a form, kept in the address, and downloaded", async (t) => {
  const first = await view(t, "sum=run:2");
  await shows(coverageOf(first), "Run 2");
  await press(first, "Reduced curve");
  await first.getByLabel("Reference runs").fill("1");
  await press(first, "Show");
  await first.waitForURL(/recipe/);
  const curve = panel(await open(t, browser, first.url()), "Curve");
  // The reference has 100 counts, and a curve divides by one more.
  await plotReads(curve, 0.15, "1500: 0.990099 ± 0.183");
  const { name, content } = await download(curve, "XYE");
  assert.equal(name, "known-tof-curve-run-2-pulses-200-209.xye");
  assert.match(String(content), /^1.50*e\+03 9.90099\d*e-01 1.8339/);
});

test("a run that is laid over a curve does not get the sample's further runs", async (t) => {
  const page = await view(t, 'sum=run:2&curve=tof&recipe={"also":"1"}&compare=[2]');
  const curve = panel(page, "Curve");
  await plotReads(curve, 0.15, "1500: Shown 8 ± 0.676 · Run 2 8 ± 1.26");
  assert.match(String((await download(curve, "CSV")).content), /\n1000,2000,8,1\.26\d*,Run 2\r/);
});

test("slices stand side by side, as maps and as spectra", async (t) => {
  const axes = ["sensor=temperature:150:350:2", "run_time:0:3:3", "tof:0:10000:2"].map(
    (one) => `--axis=${one}`,
  );
  await cluster.run("reduce", "known", "cube", "--run=1", ...axes);
  const page = await view(t, "sum=run:1&per=charge");
  const [map, cut] = [panel(page, "Map"), panel(page, "Cut")];
  await map.getByLabel("Side by side").check();
  await shows(map, /temperature 150 to 250 K.*temperature 250 to 350 K/);
  assert.equal(await map.locator("canvas").count(), 2);
  const { name, content } = await download(map, "CSV");
  assert.equal(name, "known-cube-side-by-side-run-1-pulses-100-125.csv");
  const countsOf = (slice: string) =>
    String(content)
      .split("\r\n")
      .filter((row) => row.endsWith(`,temperature ${slice} K`))
      .reduce((sum, row) => sum + Number(row.split(",")[4]), 0);
  assert.deepEqual(["150 to 250", "250 to 350"].map(countsOf), [11 * 105, 14 * 105]);
  await cut.getByLabel("Direction").selectOption("Slices side by side");
  await plotReads(cut, 0.25, /0 to 1 s 8 ± 1.26 .* 1 to 2 s 8 ± 1.33 .* 2 to 3 s 8 ± 1.63$/);
});

test("a link is followed though the view changes before the page hears of it", async (t) => {
  const page = await view(t, "sum=run:1");
  await shows(coverageOf(page), "Run 1");
  await linkOf(page);
  await page.getByRole("button", { name: "Per µAh" }).evaluate((button: HTMLElement) => {
    location.hash += "&tab=runs";
    button.click();
  });
  await shows(panel(page, "Runs"), "second");
});

test("any plot zooms, also by a finger", async (t) => {
  const page = await view(t, "sum=run:1", true);
  const monitors = panel(page, "Monitors");
  await plotReads(monitors, 0.9, /^9000/);
  await dragOver(monitors, 0.22, 0.38);
  await plotReads(monitors, 0.9, /^3000: 200/);
  await press(monitors, "Zoom out");
  await plotReads(monitors, 0.9, /^9000/);
  await dragOver(panel(page, "Spectrum"), 0.12, 0.38, true);
  await eventually(() => assert.match(page.url(), /range=/));
});

test("the seconds of a sliding sum are remembered, and a sender's token is told its lack", async (t) => {
  const page = await view(t, "sum=last:25");
  await press(page, "Run totals");
  await press(page, "Last 25 s");
  const made = await cluster.run("token", "create", "readout", "--send", "known");
  const token = made.trim();
  await shows(
    (await open(t, browser, `${cluster.url}#token=${token}`)).getByRole("alert"),
    "watch no instrument",
  );
});

/** Zooms to the middle of a plot of 5,001 bins, and reads the bin there. */
async function readsMiddle(plot: Locator, centre: number, value: string) {
  await plotReads(plot, 0.5, / \(mean of [23] bins\)$/);
  await dragOver(plot, 0.49, 0.51);
  const ranges = await eventually(() => {
    const address = new URLSearchParams(new URL(plot.page().url()).hash.slice(1));
    return JSON.parse(address.get("ranges") ?? "") as Record<string, [number, number]>;
  });
  const [low, high] = Object.values(ranges)[0] ?? assert.fail();
  await plotReads(plot, (centre - low) / (high - low), `${centre}: ${value}`);
}

const reduce = (name: string, ...words: string[]) =>
  cluster.run("reduce", "known", name, "--run=1", ...words);
const FINE = "--axis=tof:5000:10001:5001";

test("a curve says that it joins bins, and a zoom parts them", async (t) => {
  await reduce("fine", FINE);
  const curve = panel(await view(t, "sum=run:1&curve=fine"), "Curve");
  await readsMiddle(curve, 7500.5, "202 ± 4.02");
  assert.equal(String((await download(curve, "CSV")).content).split("\n").length, 5003);
});

test("so does a monitor", async (t) => {
  await reduce("fine_beam", "--axis=tof:500:5501:5001", "--monitor=monitor");
  const page = await view(t, "sum=run:1&monitor=fine_beam");
  await readsMiddle(panel(page, "Monitors"), 3000.5, "200 ± 14.1");
});

test("so does a cut, whose zoom stays with its map", async (t) => {
  await reduce("fine_map", "--axis=run_time:0:3:3", FINE);
  await reduce("rough_map", "--axis=run_time:0:3:3", "--axis=tof:0:10000:5");
  const page = await view(t, "sum=run:1&map=fine_map");
  await readsMiddle(panel(page, "Cut"), 7500.5, "2525 ± 50.2");
  await page.getByLabel("Map of").selectOption("rough_map");
  await plotReads(panel(page, "Cut"), 0.1, "1000: 100 ± 10");
});

test("a map's read-out follows a zoom, which is not used for another map", async (t) => {
  await reduce("first_only", "--axis=run_time:0:3:3", "--axis=tof:0:10000:100");
  await cluster.run(
    "reduce",
    "known",
    "second_only",
    "--run=2",
    "--axis=run_time:0:1:1",
    "--axis=tof:0:10000:2",
  );
  const page = await view(t, "sum=run:1&map=first_only&area=[50,0,50,1]");
  const map = panel(page, "Map");
  const reads = (wanted: RegExp) => shows(map.locator(".read-out"), wanted);
  await eventually(async () => assert.match((await pointAt(map, 0.2, 0.4)).join(), /flight 5/));
  await page.evaluate(
    () => (location.hash = location.hash.replace(/area=[^&]*/, "area=[0,0,40,1]")),
  );
  await reads(/^Time of flight \d{3} to/);

  await page.goto(`${cluster.url}#instrument=known&sum=run:2&map=first_only&area=[1,0,1,1]`);
  await shows(coverageOf(page, "Map"), "Run 2 · 1,050 counts");
  await shows(page.getByLabel("Other histograms"), "Run 2 has no histogram named first_only.");
});
