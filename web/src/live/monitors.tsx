import { steady } from "../model/format";
import { adjust, route } from "../model/route";
import { perCountingSecond } from "../model/series";
import type { Session } from "../model/session";
import { subjectOf } from "../model/zoom";
import { BinningMenu } from "../parts/binning-menu";
import { Menu, named } from "../parts/controls";
import { Coverage, Empty, Panel } from "../parts/panel";
import { THEME } from "../plot/theme";
import { SpectrumPlot, useSpectrum } from "./spectrum";

function MonitorRates({ session }: { session: Session }) {
  const recent = session.lastSecond();
  return (
    <span class="muted rates">
      {session.description.monitors.map((name) => {
        const live = recent?.filter((slot) => !slot.absent.includes(name));
        const known = live && (live.length > 0 || recent?.length === 0);
        const rate = known ? perCountingSecond(live, (slot) => slot.monitors[name] ?? 0) : null;
        return (
          <span>
            {name} <b>{rate === null ? "–" : steady(rate)}</b>/s
          </span>
        );
      })}
    </span>
  );
}

export function Monitors({ session }: { session: Session }) {
  const all = session.histograms.value?.filter((histogram) => histogram.monitor !== null) ?? [];
  const chosen = all.find((histogram) => histogram.name === route.value.monitor) ?? all[0];
  const view = chosen ? { histogram: chosen.name } : null;
  const subject = subjectOf("Monitors", chosen?.name);
  const { loading, downloads } = useSpectrum(session, view, { subject });
  const controls = (
    <>
      {all.length > 1 && (
        <Menu
          label="Monitor"
          options={named(all)}
          value={chosen?.name}
          onChange={(monitor) => adjust({ monitor })}
        />
      )}
      <BinningMenu session={session} name={chosen?.name} />
      <MonitorRates session={session} />
    </>
  );
  return (
    <Panel title="Monitors" shown={chosen?.name} controls={controls} downloads={downloads}>
      {session.histograms.value && !chosen ? (
        <Empty>
          {session.description.monitors.length > 0
            ? "No histogram counts a monitor. Add one under Setup."
            : "This instrument has no monitor."}
        </Empty>
      ) : (
        <SpectrumPlot loading={loading} colour={THEME.good} />
      )}
      <footer>
        <Coverage picture={loading.value} />
      </footer>
    </Panel>
  );
}
