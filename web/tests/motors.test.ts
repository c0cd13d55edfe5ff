// What the page says while the geometry is not where a motor is.

import assert from "node:assert/strict";
import { test } from "node:test";
import { launch, open, shows } from "./browser";
import { Cluster, eventually } from "./cluster";

const FACILITY = `
[[instrument]]
name = "x"
pulse_hz = 60
bank = [{ name = "a", width = 2, height = 1, first_id = 0 }]
sensor = [{ name = "omega", unit = "deg", drives = "omega", position = 0 }]
`;

test("a motor is named for as long as the geometry lags it", async (t) => {
  const cluster = await Cluster.start(FACILITY);
  const [timing, sample] = ["timing", "sample"].map(
    (name) => cluster.spawn("send", "x", name, "--own-watermarks").process.stdin,
  );
  let [pulse, value, step] = [600, 0, 1];
  const timer = setInterval(() => {
    const readings = [{ name: "omega", value: (value += step), pulse: ++pulse }];
    const pulses = [{ pulse, time_ns: pulse * 16_666_667 }];
    timing?.write(`${JSON.stringify({ pulses, closed: pulse + 1 })}\n`);
    sample?.write(`${JSON.stringify({ readings, closed: pulse + 1 })}\n`);
  }, 16);
  t.after(() => {
    clearInterval(timer);
    return cluster.close();
  });
  const browser = await launch();
  const page = await open(t, browser, `${cluster.url}#instrument=x`);
  t.after(() => browser.close());
  const warning = page.getByText("The geometry lags");
  await shows(warning, "lags omega");
  step = 0;
  await eventually(async () => assert.equal(await warning.count(), 0));
});
