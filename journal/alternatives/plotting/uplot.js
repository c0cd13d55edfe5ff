import "uplot/dist/uPlot.min.css";
import uPlot from "uplot";
import { bins, feed, points, side } from "./feed.js";

const canvas = document.body.appendChild(Object.assign(document.createElement("canvas"), { width: side, height: side }));
const picture = new ImageData(side, side);
const pixels = new Uint32Array(picture.data.buffer);
const colours = Uint32Array.from({ length: 256 }, (_, i) => 0xff000000 | (i << 8) | (255 - i));
const ramp = (length) => Array.from({ length }, (_, i) => i);
let bars = [];
const drawBars = (u) => {
  u.ctx.beginPath();
  bars.forEach((error, i) => {
    const x = u.valToPos(i, "x", true), y = u.data[1][i];
    u.ctx.moveTo(x, u.valToPos(y - error, "y", true));
    u.ctx.lineTo(x, u.valToPos(y + error, "y", true));
  });
  u.ctx.stroke();
};
const chart = (height, draw) =>
  new uPlot({ width: 700, height, scales: { x: { time: false } }, series: [{}, { stroke: "blue" }], hooks: { draw } }, [[], []], document.body);
const spectrumChart = chart(250, [drawBars]), rateChart = chart(200, []);
feed(({ image, spectrum, errors, rate }) => {
  const scale = 255 / Math.log(120);
  for (let i = 0; i < image.length; i++) pixels[i] = colours[(Math.log(image[i]) * scale) & 255];
  canvas.getContext("2d").putImageData(picture, 0, 0);
  bars = errors;
  spectrumChart.setData([ramp(bins), spectrum]);
  rateChart.setData([ramp(points), rate]);
});
