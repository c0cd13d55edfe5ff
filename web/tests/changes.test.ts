// What the page shows as runs, masks and binnings change, and sources come and go. The tests go on
// one after the other with the pulses of known-run.ts, which they send as they need them.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { State } from "../src/api/types";
import {
  BankOnScreen,
  coverageOf,
  download,
  launch,
  linkOf,
  open,
  panel,
  plotReads,
  press,
  shows,
} from "./browser";
import { eventually, type Cluster } from "./cluster";
import { settled, KnownSources, startKnownCluster } from "./known-run";

const GREY = "#59626f";
const REGION = `regions=${JSON.stringify([{ index: 0, shape: { bank: "north", rectangle: [6, 3, 1, 1] } }])}`;

let cluster: Cluster;
let browser: Browser;
let sources: KnownSources;
const order = (command: string, fields: object) => cluster.command("known", { command, ...fields });
const view = (t: TestContext, rest = "") =>
  open(t, browser, `${cluster.url}#instrument=known&${rest}`);
const badge = (page: Page) => page.locator(".top-bar").getByRole("status");

/** Plays these pulses as a run of its own, and leaves the instrument idle. */
async function playRun(id: number, first: number, end: number): Promise<void> {
  sources = await KnownSources.join(cluster);
  await order("start_run", { at: first });
  await order("stop_run", { at: end });
  sources.play(first, end);
  await sources.signOff();
  await settled(cluster, id);
}

before(async () => {
  cluster = await startKnownCluster();
  browser = await launch();
  await order("set_mask", { mask: [[102, 102]] });
  await playRun(1, 200, 210);
});
after(async () => {
  await cluster.close();
  await browser.close();
});

test("an open page moves on to a new run, but a link that was copied from it does not", async (t) => {
  const page = await view(t, "sum=run");
  await shows(coverageOf(page), "Run 1 · 1,010 counts");
  const link = await linkOf(page);

  // In run 2, pixel 131 is masked for four pulses in the middle, and tof is rebinned after six.
  sources = await KnownSources.join(cluster);
  await order("set_mask", { mask: [], at: 210 });
  await order("start_run", { at: 210 });
  await order("set_mask", { mask: [[131, 131]], at: 214 });
  const axis = { quantity: "tof", low: 0, high: 8000, bins: 2 };
  await order("set_histogram", { name: "tof", axis, groups_per_bank: 1, at: 216 });
  await order("set_mask", { mask: [], at: 218 });
  await order("stop_run", { at: 230 });
  sources.play(210, 230);
  await sources.signOff();
  await shows(coverageOf(page), "Run 2 · 1,700 counts");

  await shows(coverageOf(await open(t, browser, link)), "Run 1 · 1,010 counts");
  await shows(coverageOf(await open(t, browser, await linkOf(page))), "Run 2 · 1,700 counts");
});

test("a sum over two runs is named for both", async (t) => {
  const page = await view(t, "sum=pulses:208-211");
  await shows(coverageOf(page), /^Runs 1–2 · 412 counts/);
  const { name } = await download(panel(page, "Detector"), "CSV");
  assert.equal(name, "known-image-runs-1-2-pulses-208-211.csv");
});

test("each sum is drawn with the mask of its own pulses, by a gateway that has just started", async (t) => {
  await cluster.halt();
  await cluster.resume();
  const page = await view(t, "sum=run:1&bank=north");
  await shows(coverageOf(page), "Run 1 · 1,000 counts");
  const bank = await BankOnScreen.find(page, [8, 4]);
  await eventually(async () => assert.equal(await bank.colour(1.5, 3.5), GREY));
  assert.notEqual(await bank.colour(6.5, 0.5), GREY);

  await press(page, "Run totals");
  await shows(panel(page, "Detector"), /Run 2.*1 pixel masked part of the time/);
  assert.notEqual(await bank.colour(1.5, 3.5), GREY);
  assert.notEqual(await bank.colour(6.5, 0.5), GREY);
});

test("what counts a pixel that was masked part of the time has no rate", async (t) => {
  const page = await view(t, "sum=run:2&bank=north&per=charge");
  await shows(panel(page, "Spectrum"), "It has no rate");
  const bank = await BankOnScreen.find(page, [8, 4]);
  await bank.point(6.5, 0.5);
  await shows(page.getByLabel("Pixel"), /id 131 · 1,600 counts, masked part of the time$/);
  await page.getByLabel("Bank").selectOption("south");
  await plotReads(panel(page, "Spectrum"), 0.75, /^6000: 2 ± /);
});

test("every binning of a run can be shown, linked to and downloaded", async (t) => {
  const page = await view(t);
  await shows(coverageOf(page, "Spectrum"), /Run 2 · 1,270 counts.*pulses 216–229/);
  await page.getByLabel("Binning").selectOption("10 bins of Time of flight, pulses 210–215");
  await page.waitForURL(/binnings/);
  const again = await open(t, browser, await linkOf(page));
  await shows(coverageOf(again, "Spectrum"), /Run 2 · 430 counts.*pulses 210–215/);
  await plotReads(panel(again, "Spectrum"), 0.15, "1500: 24 ± 4.9");
  const { name, content } = await download(panel(again, "Spectrum"), "CSV");
  assert.equal(name, "known-tof-run-2-pulses-210-215.csv");
  assert.match(content.toString(), /,1000,2000,24,/);
});

test("a region keeps its counts while the tab is hidden or frozen, and on signing in", async (t) => {
  const page = await view(t, REGION);
  await shows(panel(page, "Regions against time"), "A: 1 pixel");
  // A hidden tab gets no animation frames.
  const hidden = await page.evaluateHandle(() => {
    const held = { waiting: [] as FrameRequestCallback[], ask: requestAnimationFrame };
    window.requestAnimationFrame = held.waiting.push.bind(held.waiting);
    return held;
  });
  let received = 0;
  const traffic = await page.context().newCDPSession(page);
  await traffic.send("Network.enable");
  traffic.on("Network.webSocketFrameReceived", ({ response }) => {
    const text = Buffer.from(response.payloadData, "base64").toString();
    const pulses = [...text.matchAll(/"first_pulse":(\d+),"counts":\d+,"complete":true/g)];
    received = Math.max(received, ...pulses.map(([, pulse]) => Number(pulse)));
  });
  const frozen = await view(t, REGION);
  await shows(panel(frozen, "Regions against time"), "A: 1 pixel");
  const scripts = await frozen.context().newCDPSession(frozen);
  await scripts.send("Debugger.enable");
  const paused = new Promise((done) => scripts.once("Debugger.paused", done));
  await scripts.send("Debugger.pause");
  await paused;
  // A region's picture lists 50 windows, and these are 80.
  sources = await KnownSources.join(cluster);
  for (let first = 230; first < 390; first += 20) {
    sources.play(first, first + 20);
    await eventually(() => assert.equal(received, first + 18));
  }
  await hidden.evaluate(({ waiting, ask }) => {
    window.requestAnimationFrame = ask;
    for (const callback of waiting) callback(0);
  });
  await press(page, "Sign in");
  await page.getByLabel("Token").fill(cluster.token);
  await press(page.getByRole("dialog"), "Sign in");
  await page.getByRole("button", { name: "Start run", disabled: false }).waitFor();
  await scripts.send("Debugger.resume");
  const all = Array.from({ length: 80 }, (_, index) => `${230 + 2 * index},0.2,1,200`);
  const saved = async (from: typeof page) => {
    const { content } = await download(panel(from, "Regions against time"), "CSV");
    const rows = content.toString().trim().split("\n").slice(-80);
    return rows.map((row) => row.split(",").slice(1, 5).join());
  };
  assert.deepEqual(await saved(page), all);
  await eventually(async () => assert.deepEqual(await saved(frozen), all));
});

test("when the timing source falls silent, nothing looks live", async (t) => {
  const page = await view(t);
  await shows(badge(page), "Stalled");
  await shows(page.getByRole("alert"), /^No pulses arrive from the timing source.*saved is safe/);
  await shows(panel(page, "Run"), /Count rate– events\/s\s*Beam–/);
  await shows(panel(page, "Monitors"), "monitor –/s");
  await sources.signOff();
  await shows(badge(page), "Idle");
});

test("a run that waits for a source says so, and so does each plot", async (t) => {
  sources = await KnownSources.join(cluster);
  const axis = { quantity: "tof", low: 0, high: 10000, bins: 5 };
  const region = { bank: "north", rectangle: [6, 3, 1, 1] };
  await order("set_histogram", { name: "spot", axis, region, at: 390 });
  await order("start_run", { at: 390 });
  await order("stop_run", { at: 400 });
  const prompt = (name: string) => name !== "south";
  sources.play(390, 400, prompt);
  await sources.signOff(prompt);
  const regions = JSON.stringify([{ index: 0, shape: region, histogram: "spot" }]);
  const page = await view(t, `regions=${regions}`);
  await shows(panel(page, "Run"), /Run 3.*stopping, waiting for south/);
  await shows(page.getByRole("alert"), /^Counts from south are missing/);
  for (const plot of ["Detector", "Spectrum", "Region", "Monitors"]) {
    await shows(coverageOf(page, plot), /pulses 390–399 · partial$/);
  }
  await shows(panel(page, "Regions against time"), "5 partial windows left out");
  const { name } = await download(panel(page, "Monitors"), "CSV");
  assert.equal(name, "known-beam-run-3-pulses-390-399-partial.csv");

  sources.play(390, 400);
  await sources.signOff();
  await shows(page.getByRole("heading", { level: 1 }), "No run in progress");
  await shows(coverageOf(page, "Monitors"), /80 counts.*390–399$/);
});

test("a bank that lost pulses says so, and is divided by what it was live for", async (t) => {
  const page = await view(t, `per=charge&sum=run&spectrum=tof&${REGION}`);
  await shows(panel(page, "Regions against time"), "A: 1 pixel");
  sources = await KnownSources.join(cluster);
  await order("start_run", { at: 400 });
  await order("stop_run", { at: 420 });
  sources.play(400, 404);
  sources.lose("north", 404, 420);
  sources.play(404, 420, (name) => name !== "north");
  await sources.signOff();
  await settled(cluster, 4);

  await shows(page.getByRole("note"), "Run 4: north was live for 4 of 20 pulses.");
  await shows(coverageOf(page), "Run 4 · 436 counts · 2 s · 10 µAh · with gaps");
  await shows(page.getByLabel("Windows' state"), "not live: north");
  await plotReads(panel(page, "Against a sensor"), 0.5, /^300: 200 ±/);
  await plotReads(panel(page, "Spectrum"), 0.25, "2000: 8 ± 2");
  await plotReads(panel(page, "Spectrum"), 0.75, "6000: 202 ± 10");
  await page.getByLabel("Bank").selectOption("north");
  await plotReads(panel(page, "Spectrum"), 0.75, /^6000: 200 ±/);
  await (await BankOnScreen.find(page, [8, 4])).point(6.5, 0.5);
  await shows(page.getByLabel("Pixel"), "400 counts = 200 counts / µAh");

  await page.getByRole("link", { name: "Runs" }).click();
  await shows(page.getByRole("row", { name: "Run 4" }), "north was live for 4 of 20 pulses.");
});

test("an open page follows a cluster that is restored from a copy, and says so", async (t) => {
  const restore = await cluster.backUp();
  const page = await view(t, `sum=run&${REGION}`);
  const hasRegionCountAt = async (pulse: number) => {
    const { content } = await download(panel(page, "Regions against time"), "CSV");
    return new RegExp(`^[^,]*,${pulse},`, "m").test(content.toString());
  };
  await shows(panel(page, "Regions against time"), "A: 1 pixel");
  await playRun(5, 420, 480);
  await shows(coverageOf(page), "Run 5 · 6,300 counts");
  await eventually(async () => assert(await hasRegionCountAt(420), "it is counted"));
  await restore();
  await shows(page.getByRole("log"), "restored from a copy");

  sources = await KnownSources.join(cluster);
  await order("start_run", { at: 420 });
  await order("stop_run", { at: 424 });
  sources.play(420, 424, (name) => name !== "north");
  await shows(coverageOf(page), "pulses 420–423 · partial");
  assert(!(await hasRegionCountAt(420)), "a partial window has the undone history's count");
  sources.play(420, 424, (name) => name === "north");
  await shows(page.getByLabel("Windows' state"), "missing timing");
  await sources.signOff();
  await settled(cluster, 5);
  await shows(page.getByLabel("Windows' state"), "All complete");
  await eventually(async () => assert(await hasRegionCountAt(420), "it is counted"));
  await shows(coverageOf(page), "Run 5 · 420 counts");
});

const steer = (t: TestContext, rest: string) =>
  open(t, browser, `${cluster.signedIn}&instrument=known&${rest}`);

async function editMask(page: Page, addition: string): Promise<void> {
  await press(page, "Change the mask");
  const ids = page.getByRole("textbox");
  await ids.fill(`${await ids.inputValue()} ${addition}`);
}

test("while idle, Setup shows what is ordered, and no edit erases another", async (t) => {
  const [ana, ben] = [await steer(t, "tab=setup"), await steer(t, "tab=setup")];
  await editMask(ana, "101");
  await press(ana, "Apply");
  await shows(panel(ana, "Mask"), "1 masked: 101");
  await shows(panel(ben, "Mask"), "1 masked: 101");
  await editMask(ben, "105");
  await editMask(ana, "103");
  await press(ana, "Apply");
  await shows(panel(ana, "Mask"), "2 masked: 101, 103");
  await press(ben, "Apply");
  await shows(ben.getByRole("dialog").getByRole("log").locator(".bad"), /mask/);
  assert.deepEqual(
    (await cluster.api<State>("instruments/known/state")).mask.flat(),
    [101, 101, 103, 103],
  );

  await order("remove_histogram", { name: "q", at: 426 });
  await shows(panel(ana, "Pending"), "The histogram q ends at pulse 426, as ordered by operator.");
});

test("a region's spectrum that is ordered while idle is ordered once", async (t) => {
  const page = await steer(t, REGION);
  await press(page, "Record its spectrum");
  await page.getByLabel("Name").fill("patch");
  await press(page.getByRole("dialog"), "Add");
  await shows(panel(page, "Region"), "Its spectrum, patch, begins after these pulses.");
  assert.equal(await page.getByRole("button", { name: "Record its spectrum" }).count(), 0);
});

test("windows stay in order, and a clear goes on, when pulse IDs begin again", async (t) => {
  const page = await view(t, REGION);
  await shows(page.getByLabel("Windows' state"), "All complete");
  await press(page, "Clear my view");
  await playRun(6, 424, 428);
  await order("restart_timing", {});
  await playRun(7, 424, 426);
  await shows(coverageOf(page), "Runs 6–7 · 630 counts");
  const { content } = await download(panel(page, "Regions against time"), "CSV");
  const rows = content.toString().trim().split("\n").slice(-3);
  // Each has its first pulse, its counts and its run.
  assert.deepEqual(
    rows.map((row) =>
      row
        .split(",")
        .filter((_, column) => [1, 4, 8].includes(column))
        .join(),
    ),
    ["424,200,6", "426,200,6", "424,200,7"],
  );
});

test("starting a run names the sources that are not sending", async (t) => {
  const page = await steer(t, "");
  await press(page, "Start run");
  await press(page.getByRole("dialog"), "Start");
  await shows(page.getByRole("log").last(), /Not sending: .*north, south/);
});

test("a run says who deleted its raw events", async (t) => {
  const page = await view(t, "tab=runs");
  await cluster.run("archive", "delete", "known", "--run", "1", "--yes");
  const row = page.getByRole("row", { name: "Run 1" });
  await shows(row, /Its raw events were deleted by \S+ on \d{4}-\d\d-\d\d \d\d:/);
});
