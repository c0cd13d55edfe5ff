// What the page shows of a run whose every number is known. known-run.ts lists them.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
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
import { HOSTILE_TITLE, HOSTILE_UNIT, startKnownRun } from "./known-run";

// The ends of the viridis map, and the colour of no counts.
const HIGHEST = "#fde725";
const LOWEST = "#440154";
const NONE = "#090c11";

let cluster: Cluster;
let browser: Browser;
before(async () => {
  cluster = await startKnownRun();
  browser = await launch();
});
after(async () => {
  await cluster.close();
  await browser.close();
});

const view = (t: TestContext, rest = "") =>
  open(t, browser, `${cluster.url}#instrument=known&${rest}`);

test("row 0 is at the bottom and column 0 on the left", async (t) => {
  const page = await view(t, "bank=north");
  await shows(coverageOf(page), "2,600 counts");
  const bank = await BankOnScreen.find(page, [8, 4]);
  const lit: Record<string, string> = { "6,0": HIGHEST, "1,3": LOWEST };
  for (let fromTop = 0; fromTop < 4; fromTop++) {
    for (let fromLeft = 0; fromLeft < 8; fromLeft++) {
      const expected = lit[`${fromLeft},${fromTop}`] ?? NONE;
      assert.equal(await bank.colour(fromLeft + 0.5, fromTop + 0.5), expected);
    }
  }
  await bank.point(6.5, 0.5);
  await shows(page.getByLabel("Pixel"), "north · x 6, y 3 · id 131 · 2,500 counts");
  await bank.point(1.5, 3.5);
  await shows(page.getByLabel("Pixel"), "north · x 1, y 0 · id 102 · 100 counts");

  // 100 of 2,500 is level 10 of 255.
  await press(panel(page, "Detector"), "Linear");
  await eventually(async () => assert.equal(await bank.colour(1.5, 3.5), "#471063"));
});

test("the image zooms to a single pixel, and the address restores the view", async (t) => {
  const page = await view(t);
  await shows(coverageOf(page), "Run 1 · 2,625 counts · 2.6 s · 12.5 µAh · pulses 100–125");
  await page.getByLabel("Bank").selectOption("north");
  await shows(coverageOf(page), "2,600 counts");
  await (await BankOnScreen.find(page, [8, 4])).drag([6.2, 0.2], [6.8, 0.8]);
  await press(page, "Per µAh");
  await shows(coverageOf(page), "2,500 counts");
  await page.waitForURL(/per=charge/);

  const again = await open(t, browser, await linkOf(page));
  await shows(coverageOf(again), "2,500 counts");
  await (await BankOnScreen.find(again, [1, 1])).point(0.1, 0.9);
  await shows(again.getByLabel("Pixel"), "id 131 · 2,500 counts = 200 counts / µAh");
  await again.mouse.wheel(0, 100);
  await eventually(() => assert.match(again.url(), /zoom=%5B\d,\d,2,2%5D/));
  await press(panel(again, "Detector"), "Zoom out");
  await shows(coverageOf(again), "2,600 counts");
});

test("the wheel keeps the pixel under the pointer, all the way in and out again", async (t) => {
  const page = await view(t, "bank=north");
  await shows(coverageOf(page), "2,600 counts");
  await (await BankOnScreen.find(page, [8, 4])).point(6.5, 0.5);
  for (const size of ["6,3", "4,2", "3,1", "2,1", "1,1"]) {
    await page.mouse.wheel(0, -100);
    await eventually(() => assert.match(page.url(), new RegExp(`zoom=%5B\\d,\\d,${size}%5D`)));
    // A single row is too flat to reach the pointer.
    if (!size.endsWith(",1")) await shows(page.getByLabel("Pixel"), "x 6, y 3");
  }
  assert.match(await linkOf(page), /zoom=%5B6,3,1,1%5D/);
  await page.mouse.wheel(0, 100);
  await eventually(() => assert.match(page.url(), /zoom=%5B\d,\d,2,2%5D/));
});

test("a touch reads a pixel out", async (t) => {
  const page = await open(t, browser, `${cluster.url}#instrument=known&bank=north`, true);
  await shows(coverageOf(page), "2,600 counts");
  await (await BankOnScreen.find(page, [8, 4])).tap(6.5, 0.5);
  await shows(page.getByLabel("Pixel"), "id 131 · 2,500 counts");
});

test("each axis puts the events where they belong, with their errors", async (t) => {
  const page = await view(t);
  const spectrum = panel(page, "Spectrum");
  // 1,500 and 7,500 µs over 20 m with a DIFC of 5,000 are 0.297 and 1.484 Å in wavelength, 0.3 and
  // 1.5 Å in d, and 20.9 and 4.19 per Å in Q. The square root of 2,525 is 50.2.
  const places: [string, number, string, number, string][] = [
    ["tof", 0.15, "1500", 0.75, "7500"],
    ["wavelength", 0.375, "0.55", 0.625, "5.5"],
    ["d", 0.1, "0.2", 0.7, "1.4"],
    ["q", 0.85, "25", 0.15, "5"],
  ];
  for (const [name, early, earlyCentre, late, lateCentre] of places) {
    await spectrum.getByLabel("Histogram").selectOption(name);
    await plotReads(spectrum, early, `${earlyCentre}: 100 ± 10`);
    await plotReads(spectrum, late, `${lateCentre}: 2525 ± 50.2`);
  }
  await plotReads(panel(page, "Monitors"), 0.3, "3000: 200 ± 14.1");
});

test("a spectrum follows the bank, and zooms", async (t) => {
  const page = await view(t, "bank=south&counts=log");
  const spectrum = panel(page, "Spectrum");
  await plotReads(spectrum, 0.75, "7500: 25 ± 5");
  await plotReads(spectrum, 0.62, "6500: 0 ± 0");
  await page.mouse.down();
  await plotReads(spectrum, 0.88, "8500: 0 ± 0");
  await page.mouse.up();
  await plotReads(spectrum, 0.5, "7500: 25 ± 5");
});

test("counts are divided by the charge or monitor counts of exactly their pulses", async (t) => {
  const page = await view(t);
  const spectrum = panel(page, "Spectrum");
  await press(page, "Per µAh");
  await plotReads(spectrum, 0.75, "7500: 202 ± 4.02");
  await press(page, "Per monitor");
  await plotReads(spectrum, 0.15, "1500: 0.5 ± 0.05");

  // This window has the vetoed pulse, so one pulse counts.
  await page.goto(`${cluster.url}#instrument=known&sum=pulses:110-111&per=charge`);
  await shows(coverageOf(page), "105 counts · 0.2 s · 0.5 µAh");
  await plotReads(spectrum, 0.15, "1500: 8 ± 4");
});

test("a window, the last seconds, the run and a clear each add up their own pulses", async (t) => {
  const page = await view(t);
  await press(page, "Current window");
  await shows(coverageOf(page), "210 counts · 0.2 s · 1 µAh · pulses 124–125");
  await press(page, "Last 10 s");
  await page.getByLabel("Seconds").fill("1");
  await page.getByLabel("Seconds").blur();
  await shows(coverageOf(page), "counts · 1 s");
  const [counts, first] = await shows(coverageOf(page), /([\d,]+) counts .* pulses (\d+)–125/);
  assert.equal(counts, 105 * (126 - (first ?? 0)));
  await press(page, "Run totals");
  await shows(coverageOf(page), "2,625 counts");

  const other = await view(t);
  await press(page, "Clear my view");
  await shows(coverageOf(page), "No pulses yet");
  await shows(coverageOf(other), "2,625 counts");
});

test("a window of the timeline can be read and shown alone", async (t) => {
  const page = await view(t);
  await shows(page.getByLabel("Windows' state"), "All complete");
  const marks = panel(page, "Windows").locator("canvas");
  const { width } = (await marks.boundingBox()) ?? assert.fail();
  await marks.click({ position: { x: width - 6, y: 10 } });
  await shows(page.getByLabel("Windows' state"), "pulses 122–123 · 226 events");
  await shows(coverageOf(page), "pulses 122–123");
});

test("the count rate and the sensors share a time axis", async (t) => {
  const page = await view(t);
  const strips = panel(page, "Rate and sensors").locator(".strip");
  const rate = await plotReads(strips.nth(0), 0.999, /: 1130$/);
  const temperature = await plotReads(strips.nth(1), 0.999, /: 300$/);
  assert.equal(rate.slice(0, 8), temperature.slice(0, 8));
  await plotReads(strips.nth(1), 0.965, /: 200$/);
});

test("a rectangle and a polygon count their own pixels, against time and a sensor", async (t) => {
  const page = await view(t, "bank=north");
  await shows(coverageOf(page), "2,600 counts");
  await press(page, "Rectangle");
  await (await BankOnScreen.find(page, [8, 4])).drag([5.5, 0.5], [7.5, 1.5]);
  await shows(panel(page, "Regions against time"), "A: 6 pixels of north");
  await press(page, "Polygon");
  // This triangle holds the centres of (0, 0), (1, 0) and (0, 1).
  const bank = await BankOnScreen.find(page, [8, 4]);
  for (const [x, y] of [
    [0.1, 3.9],
    [2.4, 3.9],
    [0.1, 1.6],
    [0.1, 3.9],
  ] as const)
    await bank.click(x, y);
  await shows(panel(page, "Regions against time"), "B: 3 pixels of north");

  // At 300 K there are 14 pulses in 1.4 s, and at 200 K 11 that count in 1.2 s.
  await plotReads(panel(page, "Regions against time"), 0.999, /A 1000 · B 40$/);
  await plotReads(panel(page, "Against a sensor"), 0.98, "300: A 1000 ± 26.7 · B 40 ± 5.35");
  await press(page, "Per µAh");
  await plotReads(panel(page, "Against a sensor"), 0.02, "200: A 200 ± 6.03 · B 8 ± 1.21");
  await press(page, "Per monitor");
  const { name, content } = await download(panel(page, "Regions against time"), "CSV");
  assert.equal(name, "known-regions-run-1-pulses-100-125.csv");
  // The last window has 16 counts in the monitor.
  const normalised = [200 / 16, Math.sqrt(200) / 16, 8 / 16, Math.sqrt(8) / 16].join();
  assert(content.toString().endsWith(`,124,0.2,1,200,8,300,7,125,1,${normalised}\n`));

  await press(panel(page, "Region"), "Remove");
  await eventually(() => assert.doesNotMatch(page.url(), /polygon/));
});

test("plots download as CSV and PNG", async (t) => {
  const page = await view(t, "per=charge");
  const spectrum = await download(panel(page, "Spectrum"), "CSV");
  assert.equal(spectrum.name, "known-tof-run-1-pulses-100-125.csv");
  assert.match(spectrum.content.toString(), /,1000,2000,100,10,8,0\.8\r?\n/);
  const image = await download(panel(page, "Detector"), "CSV");
  assert.match(image.content.toString(), /\nnorth,6,3,2500,50,200,4\r?\n/);

  const picture = await download(panel(page, "Detector"), "PNG");
  assert.equal(picture.name, "known-image-run-1-pulses-100-125.png");
  const brightest = await page.evaluate(
    async (bytes) => {
      const bitmap = await createImageBitmap(new Blob([new Uint8Array(bytes)]));
      const context = new OffscreenCanvas(bitmap.width, bitmap.height).getContext("2d");
      context?.drawImage(bitmap, 0, 0);
      const data =
        context?.getImageData(0, 0, bitmap.width, bitmap.height).data ?? new Uint8Array();
      return new Uint32Array(data.buffer).filter((word) => word === 0xff25e7fd).length;
    },
    [...picture.content],
  );
  assert(brightest > 1000, "the brightest pixel is in the picture");
});

test("past runs show their recount's verdict, and open", async (t) => {
  const page = await view(t, "tab=runs");
  const row = page.getByRole("row", { name: "Run 1" });
  await shows(row, /2,938\s*2,625\s*12.5\s*finished\s*equal\s*not done/);
  const paddings = await row
    .getByRole("cell")
    .evaluateAll((cells) => cells.map((cell) => getComputedStyle(cell).paddingLeft));
  assert.deepEqual(new Set(paddings), new Set(["12px"]));
  await cluster.run("recount", "known", "--run", "1");
  await shows(row, /equal\s*equal/);
  await page.getByRole("link", { name: "Run 1" }).click();
  await shows(coverageOf(page), "Run 1 · 2,625 counts");
  assert.match(await linkOf(page), /sum=run:1/);
});

test("hostile titles, units and addresses stay text", async (t) => {
  const page = await view(t, "tab=runs");
  await shows(page.getByRole("row", { name: "Run 1" }), HOSTILE_TITLE);
  const runs = await download(panel(page, "Runs"), "CSV");
  assert(runs.content.includes(`1,"'${HOSTILE_TITLE.replace('"', '""')}",finished`));

  await page.getByRole("link", { name: "Live" }).click();
  await page.getByTitle("odd").click();
  await shows(panel(page, "Rate and sensors"), `odd (${HOSTILE_UNIT})`);
  assert.equal(await page.locator("body :is(img, script)").count(), 1, "only the logo");

  const nonsense = encodeURIComponent(HOSTILE_UNIT);
  await page.goto(`${cluster.url}#instrument=known&zoom=[1]&regions=${nonsense}&sum=${nonsense}`);
  await shows(coverageOf(page), "2,625 counts");
  await page.goto(`${cluster.url}#instrument=${nonsense}`);
  await shows(page.getByRole("alert"), /instrument/);
  assert.equal(await page.locator("body :is(img, script)").count(), 1, "only the logo");
});

test("the overview leads to each instrument", async (t) => {
  const page = await open(t, browser, cluster.url);
  await shows(page.getByRole("link", { name: "known" }), /Idle.*No run in progress/);
  await page.getByRole("link", { name: "quiet" }).click();
  await shows(page.getByRole("status").first(), "Idle");
  await shows(panel(page, "Spectrum"), "There is no spectrum");
});
