// What the plots are zoomed to. The address holds it.

import { createContext } from "preact";
import { useContext, useLayoutEffect, useRef } from "preact/hooks";
import type { Histogram } from "../api/types";
import { axesOf } from "./physics";
import { adjust, route, type Route } from "./route";

type Range = [number, number];

/** That of the panel around a plot. */
export const PanelTitle = createContext("");

/** The range of the axis named `subject` that this panel is zoomed to, and how to change it. */
export function useRange(subject: string): [Range | undefined, (range?: Range) => void] {
  const key = `${useContext(PanelTitle)}/${subject}`;
  const choose = (range?: Range) => {
    const { [key]: before, ...others } = route.value.ranges ?? {};
    const ranges = range ? { ...others, [key]: range } : others;
    if (range ?? before) adjust({ ranges: Object.keys(ranges).length > 0 ? ranges : undefined });
  };
  return [route.value.ranges?.[key], choose];
}

/** Makes that change when the histogram gets other axes, since its bins then mean other values. */
export function useRebin(histogram: Histogram | undefined, change: Route): void {
  const axes = histogram && JSON.stringify(axesOf(histogram));
  const last = useRef({ name: histogram?.name, axes });
  useLayoutEffect(() => {
    if (!histogram) return;
    if (last.current.name === histogram.name && last.current.axes !== axes) adjust(change);
    last.current = { name: histogram.name, axes };
  }, [histogram?.name, axes]);
}
