// npm install @h5web/lib@17 react@18 react-dom@18 three @react-three/fiber@8 ndarray uplot vite@6 playwright-core
// node measure.mjs
import { mkdirSync, readdirSync, statSync, writeFileSync } from "node:fs";
import { chromium } from "playwright-core";
import { build, preview } from "vite";

for (const page of ["h5web", "uplot"]) {
  mkdirSync(page, { recursive: true });
  writeFileSync(`${page}/index.html`, `<body><script type="module" src="../${page}.js"></script>`);
  await build({ root: page, logLevel: "error" });
  const assets = `${page}/dist/assets/`;
  const bytes = readdirSync(assets).reduce((sum, file) => sum + statSync(assets + file).size, 0);
  const server = await preview({ root: page, logLevel: "error", preview: { host: "127.0.0.1", port: 0 } });
  for (let trial = 0; trial < 3; trial++) {
    const browser = await chromium.launch({ executablePath: "/usr/bin/chromium", args: ["--enable-unsafe-swiftshader"] });
    const tab = await browser.newPage({ viewport: { width: 1000, height: 1100 } });
    const session = await browser.newBrowserCDPSession();
    const sample = async () => ({
      cpu: (await session.send("SystemInfo.getProcessInfo")).processInfo.reduce((sum, p) => sum + p.cpuTime, 0),
      ...(await tab.evaluate(() => ({ ...window.stats, now: performance.now() }))),
    });
    await tab.goto(server.resolvedUrls.local[0]);
    await tab.waitForTimeout(2000);
    const before = await sample();
    await tab.waitForTimeout(6000);
    const after = await sample();
    const seconds = (after.now - before.now) / 1000;
    await tab.screenshot({ path: `${page}.png` });
    console.log(page, { bytes, first_ms: Math.round(after.first), hz: ((after.painted - before.painted) / seconds).toFixed(1), cores: ((after.cpu - before.cpu) / seconds).toFixed(2) });
    await browser.close();
  }
  await server.close();
}
