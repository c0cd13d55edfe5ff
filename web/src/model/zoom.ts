// What the plots are zoomed to. The address holds it.

import { createContext } from "preact";
import { useContext, useLayoutEffect, useRef } from "preact/hooks";
import type { Axis, Histogram, View } from "../api/types";
import type { Source } from "./curve-cells";
import { axesOf, binsBelow, titleOf } from "./physics";
import { adjust, route, type Route } from "./route";

type Range = [number, number];

/** What the panel around a plot shows, as `subjectOf` names it. */
export const PanelSubject = createContext("");

/** A zoom belongs to a panel and to what that shows, such as one histogram. */
export function subjectOf(title: string, shown?: string): string {
  return shown === undefined ? title : `${title}/${shown}`;
}

/** The range of the axis named `label` that this panel is zoomed to, and how to change it. */
export function useRange(label: string): [Range | undefined, (range?: Range) => void] {
  const key = `${useContext(PanelSubject)}/${label}`;
  const choose = (range?: Range) => {
    const { [key]: before, ...others } = route.value.ranges ?? {};
    const ranges = range ? { ...others, [key]: range } : others;
    if (range ?? before) adjust({ ranges: Object.keys(ranges).length > 0 ? ranges : undefined });
  };
  return [route.value.ranges?.[key], choose];
}

/**
 * The bins of a view that the plot of `subject` is zoomed to, along its axis `shown`. Asking for only
 * those parts the ones that the whole view joins.
 */
export function zoomedPart(
  subject: string,
  view: View,
  shown: Axis,
  source: Source,
): Partial<View> {
  const range = route.value.ranges?.[`${subject}/${titleOf(shown)}`];
  if (!range) return {};
  const { axis, isLast, placeOf } = source;
  const [from = 0, count = axis.bins] = isLast ? [view.x, view.width] : [view.y, view.height];
  const ends = range.map((value) => binsBelow(axis, placeOf(value)));
  const first = Math.max(Math.floor(Math.min(...ends)), from);
  const bins = Math.min(Math.ceil(Math.max(...ends)), from + count) - first;
  if (!(bins > 0)) return {};
  return isLast ? { x: first, width: bins } : { y: first, height: bins };
}

/** The same for a plot along one of the histogram's own axes. */
export function zoomedBins(subject: string, view: View, axis?: Axis | null, isLast = true) {
  return axis ? zoomedPart(subject, view, axis, { axis, isLast, placeOf: (value) => value }) : {};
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
