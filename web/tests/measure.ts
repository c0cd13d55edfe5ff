// Measures the page against a real cluster.
//
//   npm run measure -- speed [RATE]   first picture and pictures a second, on examples/powder.toml
//   npm run measure -- memory         memory, until well after every buffer is full

import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { HISTORY_WINDOWS } from "../src/model/history";
import { launch, VIEWPORT } from "./browser";
import { Cluster, example } from "./cluster";

const VISITS = 10;
const WATCH_SECONDS = 15;
const FAST_WINDOWS_HZ = 100;
const REGIONS = JSON.stringify([
  { index: 0, shape: { bank: "bank1", rectangle: [10, 10, 40, 40] } },
  { index: 1, shape: { bank: "bank2", rectangle: [60, 10, 40, 40] } },
]);

// As text, because the test runner's own helpers must not leak into the page.
const STOPWATCH = `
  window.first = new Promise((resolve) => {
    const look = () => {
      const all = document.querySelector("canvas[data-seq]") && document.querySelectorAll(".uplot").length >= 4;
      requestAnimationFrame(all ? () => resolve(performance.now()) : look);
    };
    look();
  });
  window.pictures = [];
  new MutationObserver(() => pictures.push(performance.now()))
    .observe(document, { subtree: true, attributeFilter: ["data-seq"] });`;

async function visit(browser: Browser, address: string): Promise<Page> {
  const page = await browser.newPage({ viewport: VIEWPORT });
  await page.addInitScript(STOPWATCH);
  await page.goto(address);
  return page;
}

async function browserSeconds(browser: Browser): Promise<number> {
  const session = await browser.newBrowserCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  return processInfo.reduce((sum, { cpuTime }) => sum + cpuTime, 0);
}

async function speed(cluster: Cluster, browser: Browser, rate: string): Promise<void> {
  cluster.spawn("generate", "powder", "--rate", rate, "--seconds", "30", "--run");
  await sleep(2000);
  const firsts: number[] = [];
  for (let count = 0; count < VISITS; count++) {
    const page = await visit(browser, cluster.url);
    firsts.push(Math.round(await page.evaluate<number>("first")));
    await page.close();
  }
  console.log("first full picture, with an empty cache (ms):", firsts.join(" "));

  const page = await visit(browser, `${cluster.url}#regions=${REGIONS}`);
  await page.evaluate("first.then(() => (pictures.length = 0))");
  const before = await browserSeconds(browser);
  await sleep(WATCH_SECONDS * 1000);
  const cores = ((await browserSeconds(browser)) - before) / WATCH_SECONDS;
  const times = await page.evaluate<number[]>("pictures");
  const gaps = times.slice(1).map((time, index) => time - (times[index] ?? 0));
  const hz = (1000 * gaps.length) / gaps.reduce((sum, gap) => sum + gap, 0);
  const longest = Math.max(...gaps).toFixed(0);
  console.log(`${hz.toFixed(2)} Hz, longest gap ${longest} ms, browser ${cores.toFixed(2)} cores`);
}

async function memory(cluster: Cluster, browser: Browser): Promise<void> {
  cluster.spawn("generate", "small", "--rate", "100k", "--run");
  const page = await visit(browser, `${cluster.url}#minutes=30&regions=${REGIONS}`);
  const session = await page.context().newCDPSession(page);
  const fullAfter = HISTORY_WINDOWS / FAST_WINDOWS_HZ;
  for (let seconds = 60; seconds <= 3 * fullAfter; seconds += 60) {
    await sleep(60_000);
    await session.send("HeapProfiler.collectGarbage");
    const { usedSize, backingStorageSize } = await session.send("Runtime.getHeapUsage");
    const { nodes } = await session.send("Memory.getDOMCounters");
    const megabytes = (bytes: number) => `${(bytes / 1e6).toFixed(2)} MB`;
    const pictures = await page.evaluate<number>("pictures.splice(0).length");
    console.log(
      `${seconds * FAST_WINDOWS_HZ} windows: heap ${megabytes(usedSize)},`,
      `buffers ${megabytes(backingStorageSize)}, ${nodes} nodes, ${pictures} pictures`,
    );
  }
}

const [what, rate = "40M"] = process.argv.slice(2);
const facility =
  what === "memory"
    ? (await example("small"))
        .replace("pulse_hz = 60", `pulse_hz = ${FAST_WINDOWS_HZ}`)
        .replace("window_pulses = 6", "window_pulses = 1")
    : await example("powder");
const cluster = await Cluster.start(facility);
const browser = await launch();
try {
  await (what === "memory" ? memory(cluster, browser) : speed(cluster, browser, rate));
} finally {
  await browser.close();
  await cluster.close();
}
