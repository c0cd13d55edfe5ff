import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { Picture } from "../api/decode";
import type { Axis, Bank, Histogram, View } from "../api/types";
import { saveHistogram } from "../model/downloads";
import { withUnit } from "../model/format";
import { usePicture, type Loading } from "../model/hooks";
import {
  axesOf,
  binsWithin,
  countsUnit,
  edge,
  quantityOf,
  toSpectrum,
  whyNoRate,
} from "../model/physics";
import { adjust, route } from "../model/route";
import type { Session } from "../model/session";
import { BinningMenu } from "../parts/binning-menu";
import { Menu, named, Switch, type Option } from "../parts/controls";
import { Coverage, Empty, Panel, type Downloads } from "../parts/panel";
import { Chart, type ChartProps } from "../plot/chart";
import { THEME } from "../plot/theme";

/** A longer spectrum is shown with neighbouring bins together, until it is zoomed. */
export const MAX_POINTS = 2048;

type Scale = "linear" | "log";
const SCALES: Option<Scale>[] = [
  ["linear", "Linear"],
  ["log", "Log"],
];

export function ScaleSwitch(props: { value: Scale; onChange: (scale: Scale) => void }) {
  return <Switch label="Scale" options={SCALES} {...props} />;
}

interface PlotProps {
  loading: Loading<Picture> & { banks: Bank[] };
  colour: string;
  log?: boolean;
  onZoom?: ChartProps["onZoom"];
}

export function SpectrumPlot({ loading: { value: picture, error, banks }, ...look }: PlotProps) {
  const { per } = route.value;
  const traces = useMemo(() => {
    const curve = picture && toSpectrum(picture, banks, per);
    return curve ? [{ label: "", colour: look.colour, curve }] : [];
  }, [picture, per, look.colour]);
  const axis = picture?.histogram.axis;
  const tile = picture?.tiles[0];
  if (!axis || !tile) return <Empty>{error}</Empty>;
  if (traces.length === 0) return <Empty>{whyNoRate(picture)}</Empty>;
  const { label, unit } = quantityOf(axis);
  const range: [number, number] = [edge(axis, tile.x), edge(axis, tile.x + tile.width)];
  return (
    <Chart
      traces={traces}
      style="steps"
      x={{ label: withUnit(label, unit), range, log: axis.logarithmic }}
      y={{ label: `${countsUnit(per)} per bin`, log: look.log, fromZero: true }}
      onZoom={look.onZoom}
    />
  );
}

/** Watches a histogram as one spectrum, and offers it for download at full resolution. */
export function useSpectrum(session: Session, view: View | null) {
  const { name, banks } = session.description;
  // Banks that were live for different pulses must be divided before they are added.
  const [unlike, setUnlike] = useState(false);
  const rows = unlike && route.value.per !== undefined && !view?.bank ? banks.length : 1;
  const whole = view && { ...view, ...session.viewOf(view.histogram), rows };
  const loading = usePicture(session, whole && { ...whole, columns: MAX_POINTS });
  let downloads: Downloads | undefined;
  const picture = loading.value;
  useLayoutEffect(() => {
    if (picture) setUnlike(picture.divisors !== null && picture.histogram.groups_per_bank > 0);
  }, [picture]);
  if (whole && picture) {
    downloads = {
      name: [name, whole.histogram, ...(whole.bank === undefined ? [] : [whole.bank])],
      extent: () => picture,
      saveCsv: () => saveHistogram(name, whole, route.value.per),
    };
  }
  return { loading: { ...loading, banks }, downloads };
}

/** The histogram of the spectrum panel: the one chosen, or else the first that has an axis. */
export function chosenSpectrum(session: Session): (Histogram & { axis: Axis }) | undefined {
  const spectra = spectraOf(session);
  return spectra.find((histogram) => histogram.name === route.value.spectrum) ?? spectra[0];
}

function spectraOf(session: Session) {
  return (session.histograms.value ?? []).filter(
    (histogram): histogram is Histogram & { axis: Axis } =>
      axesOf(histogram).length === 1 && histogram.monitor === null,
  );
}

/** Past pulses keep the binning of their time, which one cell of their sum tells. */
function useShownAxis(session: Session, histogram: Histogram | undefined): Axis | undefined {
  const past = histogram && session.sum.value.startsWith("pulses:");
  const cell = past ? { ...session.viewOf(histogram.name), width: 1, height: 1 } : null;
  const { value, error } = usePicture(session, cell);
  return (past && error === null ? value?.histogram : histogram)?.axis ?? undefined;
}

/** Whose events a view of the histogram shows, in words. */
export function pixelsOf({ monitor, region_pixels, banks }: Histogram, bank?: string): string {
  if (region_pixels > 0) return "a region";
  return monitor ?? bank ?? (banks.join(", ") || "all banks");
}

export function Spectrum({ session }: { session: Session }) {
  const { range, counts = "linear" } = route.value;
  const histogram = chosenSpectrum(session);
  const bank = histogram?.groups_per_bank ? route.value.bank : undefined;
  const axis = useShownAxis(session, histogram);
  const part = axis && range && binsWithin(axis, range);
  const view = histogram && (part || !range) ? { histogram: histogram.name, bank, ...part } : null;
  const { loading, downloads } = useSpectrum(session, view);
  const controls = histogram && (
    <>
      <Menu
        label="Histogram"
        options={named(spectraOf(session))}
        value={histogram.name}
        onChange={(spectrum) => adjust({ spectrum, range: undefined })}
      />
      <BinningMenu session={session} name={histogram.name} />
      <ScaleSwitch value={counts} onChange={(scale) => adjust({ counts: scale })} />
      {range && <button onClick={() => adjust({ range: undefined })}>Zoom out</button>}
      <span class="muted">{pixelsOf(histogram, bank)}</span>
    </>
  );
  return (
    <Panel title="Spectrum" controls={controls} downloads={downloads}>
      {session.histograms.value && !histogram ? (
        <Empty>There is no spectrum. Add one under Setup.</Empty>
      ) : (
        <SpectrumPlot
          loading={loading}
          colour={THEME.accent}
          log={counts === "log"}
          onZoom={(chosen) => adjust({ range: chosen })}
        />
      )}
      <footer>
        <Coverage picture={loading.value} />
      </footer>
    </Panel>
  );
}
