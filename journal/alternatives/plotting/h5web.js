import "@h5web/lib/styles.css";
import { HeatmapVis, LineVis, ScaleType } from "@h5web/lib";
import ndarray from "ndarray";
import { createElement as h } from "react";
import { createRoot } from "react-dom/client";
import { bins, feed, points, side } from "./feed.js";

const root = createRoot(document.body.appendChild(document.createElement("div")));
const box = (height, child) => h("div", { style: { display: "flex", width: 700, height } }, child);
feed(({ image, spectrum, errors, rate }) =>
  root.render(h("div", null,
    box(500, h(HeatmapVis, { dataArray: ndarray(image, [side, side]), domain: [1, 120], scaleType: ScaleType.Log })),
    box(250, h(LineVis, { dataArray: ndarray(spectrum, [bins]), errorsArray: ndarray(errors, [bins]), showErrors: true, domain: [0, 2500] })),
    box(200, h(LineVis, { dataArray: ndarray(rate, [points]), domain: [0, 5e7] })))));
