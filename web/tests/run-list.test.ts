// What the page says of runs that are paused, gated, cancelled, masked or waiting, and their list.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser, Locator } from "playwright-core";
import type { Overview, Run } from "../src/api/types";
import { coverageOf, download, launch, linkOf, open, panel, press, shows } from "./browser";
import { eventually, whilePaused, type Cluster } from "./cluster";
import { KnownSources, startKnownCluster } from "./known-run";

let cluster: Cluster;
let browser: Browser;
let sources: KnownSources;
/** The next to be sent. */
let pulse = 100;

const order = (command: string, fields: object = {}) =>
  cluster.command("known", { command, ...fields });
const view = (t: TestContext, more: string) =>
  open(t, browser, `${cluster.signedIn}&instrument=known&${more}`);
const newest = async () =>
  (await cluster.api<{ runs: Run[] }>("instruments/known/runs?limit=1")).runs[0] ?? assert.fail();
const rowOf = (runs: Locator, id: number) =>
  runs.getByRole("row", { name: new RegExp(`^Run ${id} `) });

function play(pulses: number, chosen?: (name: string) => boolean): void {
  sources.play(pulse, (pulse += pulses), chosen);
}

/** Orders a run of the next pulses, and gives its number. */
async function plan(pulses: number, more: object = {}): Promise<number> {
  await order("start_run", { at: pulse, ...more });
  await order("stop_run", { at: pulse + pulses });
  return (await newest()).id;
}

function finished(id: number): Promise<void> {
  return eventually(async () =>
    assert.equal((await cluster.api<Run>(`instruments/known/runs/${id}`)).state, "finished"),
  );
}

/** Each row, by its headings. No cell may have a comma. */
async function tableOf(within: Locator): Promise<Record<string, string>[]> {
  const lines = String((await download(within, "CSV")).content)
    .trim()
    .split("\n");
  const [headings = [], ...rows] = lines.map((line) => line.split(","));
  return rows.map((row) => Object.fromEntries(row.map((cell, at) => [headings[at] ?? "", cell])));
}

// The scan "steps": run 1 is whole, 2 lacks a bank, 3 is masked from its middle on, and 4 throughout.
before(async () => {
  cluster = await startKnownCluster();
  browser = await launch();
  sources = await KnownSources.join(cluster);
  const point = (height: number) => plan(4, { fields: { scan: ["steps", "all"], height } });
  await point(1);
  play(4);
  await point(2);
  sources.lose("south", pulse, pulse + 4);
  play(4, (name) => name !== "south");
  await point(3);
  await order("set_mask", { mask: [[131, 131]], at: pulse + 2 });
  play(4);
  await point(4);
  await order("set_mask", { mask: [], at: pulse + 4 });
  play(4);
  await finished(4);
});

after(async () => {
  await browser.close();
  await cluster.close();
});

test("a scan marks the points that lack a bank, or some pixels for a while", async (t) => {
  const scan = panel(await view(t, "tab=runs&scan=steps&scan_per=run"), "Scan");
  await shows(scan, "A detector missed pulses of run 2, so its counts are short.");
  await shows(scan, "The mask changed during run 3");
  assert.deepEqual(
    (await tableOf(scan)).map((row) => [row.missed_pulses, row.mask].join()),
    ["0,0", "4,0", "0,", "0,1"],
  );
});

test("a scan in a list is found, and opens against the field that it steps", async (t) => {
  const page = await view(t, "tab=runs");
  const scan = panel(page, "Scan");
  await shows(scan, "steps has 4 finished runs.");
  assert.equal(await scan.getByLabel("Against").inputValue(), "height");
  await page.setViewportSize({ width: 1440, height: 400 });
  await rowOf(panel(page, "Runs"), 1).getByRole("link", { name: "all", exact: true }).click();
  await shows(scan, "all has 4 finished runs.");
  assert(((await scan.boundingBox())?.y ?? -1) >= 0, "its plot is in the window");
});

test("a scan's download waits for the points that are still being read", async (t) => {
  const page = await view(t, "tab=runs&scan=none");
  const scan = panel(page, "Scan");
  await shows(scan, "none has 0 finished runs.");
  let release = (): void => undefined;
  const released = new Promise<void>((resolve) => (release = resolve));
  await page.route(/runs\/1\?rates/, async (request) => {
    await released;
    await request.continue().catch(() => undefined);
  });
  await page.evaluate(() => (location.hash = location.hash.replace("scan=none", "scan=steps")));
  await shows(scan, "steps has");
  const table = tableOf(scan);
  await Promise.race([table, shows(scan, "The download waits for the rest.")]);
  release();
  assert.equal((await table).length, 4);
});

test("a run that is laid over another says that it had another mask", async (t) => {
  const page = await view(t, "sum=run:1&compare=[3,4]&curve=tof");
  const spectrum = panel(page, "Spectrum");
  await shows(spectrum, /Run 3 \(masked part of the time\).*Run 4 \(another mask\)/);
  await shows(panel(page, "Curve"), "Run 4 (another mask)");
  await page.getByLabel("Bank", { exact: true }).selectOption("south");
  await shows(spectrum.locator(".legend"), /^ShownRun 3Run 4$/);
});

test("a paused run says what its events include, and the beam is still shown", async (t) => {
  const page = await view(t, "tab=runs");
  const first = pulse;
  const id = await plan(1000, { fields: { sample: "Si", users: ["ana", "bo"] } });
  await order("pause_run", { run: id, at: first + 2 });
  play(4);
  await shows(panel(page, "Run"), /Run events452 with paused pulses/);
  await eventually(async () => {
    play(2);
    assert.equal(await page.getByLabel("Beam").textContent(), "18000.0");
    const { instruments } = await cluster.api<{ instruments: Overview[] }>("cluster");
    assert.equal(Math.round(instruments[0]?.beam_ua ?? 0), 18000);
  });
  await order("stop_run", { run: id, at: pulse + 2 });
  play(2);
  await finished(id);
  const runs = panel(page, "Runs");
  await shows(rowOf(runs, id), `It was paused in pulses ${first + 2}–${pulse - 1}.`);
  const { content } = await download(runs, "CSV");
  const [headings, row] = String(content).split("\n");
  assert.match(headings ?? "", /,counts,vetoed_events,start_utc,field.height,field.sample,/);
  const vetoed = 113 * (pulse - first - 2);
  assert.match(row ?? "", new RegExp(`paused.*,210,${vetoed},2023-[^,]*Z,,Si,,ana; bo$`));
});

test("a run whose gate is shut gives the sensor and its range", async (t) => {
  const page = await view(t, "sum=run");
  const id = await plan(4, { gates: { temperature: [4.1, 4.3] } });
  play(2);
  await shows(
    panel(page, "Run"),
    "gate shut (temperature is 300 K, and must be at least 4.1 K and at most 4.3 K)",
  );
  play(2);
  await finished(id);
});

test("a queued run is cancelled on the page, and is then called so", async (t) => {
  await order("start_run", { at: pulse });
  play(2);
  await order("start_run", { queue: true });
  const { id } = await newest();
  const page = await view(t, "tab=runs");
  const [runs, dialog] = [panel(page, "Runs"), page.getByRole("dialog")];
  await press(rowOf(runs, id), "Cancel");
  await press(dialog, "Cancel run");
  await dialog.waitFor({ state: "detached" });

  await order("start_run", { queue: true });
  await press(page, "Stop run");
  await shows(dialog, `Run ${id + 1} is queued, and then starts at once.`);
  await dialog.getByLabel(`Also cancel run ${id + 1}`).check();
  await press(dialog, "Stop");
  await dialog.waitFor({ state: "detached" });
  play(4);
  for (const cancelled of [id, id + 1]) {
    await finished(cancelled);
    await shows(rowOf(runs, cancelled), /cancelled$/);
  }
  assert.match(String((await download(runs, "CSV")).content), new RegExp(`\n${id},,cancelled,`));
});

test("a run that waits for a silent source shows its counts, and names the source", async (t) => {
  const first = pulse;
  const id = await plan(4);
  await order("start_run", { at: first + 4 });
  await order("stop_run", { at: first + 10 });
  play(8, (name) => name !== "south");
  const page = await view(t, `sum=run:${id}`);
  await shows(coverageOf(page), new RegExp(`^Run ${id} · 416 counts.*partial$`));
  await shows(page.getByLabel("Shown run"), "It is stopping, and waits for south.");
  await shows(panel(page, "Run"), `Run ${id} still waits for south.`);
  await page.getByRole("link", { name: "Runs", exact: true }).click();
  const row = rowOf(panel(page, "Runs"), id);
  await shows(row, /It waits for south, so its counts may still rise.*416/);
  sources.play(first, pulse, (name) => name === "south");
  play(2);
  await shows(row, /420.*finished/);
  await finished(id + 1);
});

test("a histogram that is added between runs is named", async (t) => {
  const page = await view(t, "sum=run:1");
  await cluster.run(
    "histogram",
    "add",
    "known",
    "fresh",
    "--axis=run_time:0:3:3",
    "--axis=tof:0:10:2",
  );
  await shows(
    page.getByLabel("Other histograms"),
    "Run 1 has no histogram named fresh. To see fresh,",
  );
});

test("a search is by number or by any field, ignores spaces, and outlasts a visit", async (t) => {
  const page = await view(t, "tab=runs");
  const runs = panel(page, "Runs");
  const lists = (...ids: number[]) =>
    eventually(async () =>
      assert.deepEqual(
        await runs.getByRole("link", { name: /^Run \d+$/ }).allTextContents(),
        ids.map((id) => `Run ${id}`),
      ),
    );
  const search = async (by: string, text: string, field?: string) => {
    await runs.getByLabel("Search by").selectOption(by);
    if (field) await runs.getByLabel("Field's name").fill(field);
    await runs.getByLabel("Search for").fill(text);
    await press(runs, "Search");
  };
  await search("scan", "steps ");
  await lists(4, 3, 2, 1);
  await search("run number", "3");
  await lists(3);
  await search("run number", "300");
  await shows(runs, "No run matches.");
  await search("another field", "2", "height");
  await lists(2);
  await linkOf(page);
  await runs.getByRole("link", { name: "Run 2" }).click();
  await shows(coverageOf(page), "Run 2");
  await page.goBack();
  await lists(2);
  assert.equal(await runs.getByLabel("Search for").inputValue(), "2");
});

test("the dialog for a reduction outlasts its run's row", async (t) => {
  const page = await view(t, "tab=runs");
  const row = rowOf(panel(page, "Runs"), 1);
  await press(row, "Reduce");
  const name = page.getByRole("dialog").locator("[name=name]");
  await name.fill("typed");
  // As when so many runs have begun that it is on the next page.
  await page.route(/\/runs$/, async (request) => {
    const response = await request.fetch();
    const listed = (await response.json()) as { runs: Run[] };
    await request.fulfill({ response, json: { ...listed, runs: listed.runs.slice(0, -1) } });
  });
  await panel(page, "Runs")
    .locator("a", { hasText: /^Run 1$/ })
    .waitFor({ state: "detached" });
  await page.unrouteAll({ behavior: "wait" });
  assert.equal(await name.inputValue(), "typed");
});

test("a start warns that sources may be absent while an ingest is silent", async (t) => {
  await sources.signOff((name) => name === "south");
  const page = await view(t, "sum=run");
  const ingests = (await cluster.processes("ingest")).filter((one) => one.instrument === "known");
  await whilePaused(ingests.slice(0, 1), async () => {
    await press(page, "Start run");
    await press(page.getByRole("dialog"), "Start");
    await shows(page.getByRole("log").last(), /An ingest does not answer, .*south/);
  });
});
