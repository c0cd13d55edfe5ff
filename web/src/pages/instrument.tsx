import { useLayoutEffect, useMemo } from "preact/hooks";
import type { Description } from "../api/types";
import { useRegionCounts } from "../live/region-counts";
import { RunBar } from "../live/run-bar";
import { clock } from "../model/format";
import type { Tone } from "../model/notices";
import { addressOf, route } from "../model/route";
import { Session } from "../model/session";
import { Badge } from "../parts/controls";
import { TopBar, type TopBarProps } from "../parts/top-bar";
import { HealthPage } from "./health";
import { LivePage } from "./live";
import { OrdersPage } from "./orders";
import { RunsPage } from "./runs";
import { SetupPage } from "./setup";

const TABS = [
  ["live", "Live"],
  ["runs", "Runs"],
  ["orders", "Orders"],
  ["setup", "Setup"],
  ["health", "Health"],
] as const;

interface Status {
  tone: Tone;
  word: string;
  /** What the viewer must know before trusting the page. */
  warning?: string;
}

function statusOf(session: Session): Status {
  const state = session.state.value;
  const connection = session.connection.value;
  if (session.cutOff()) {
    const time = session.slots.findLast((slot) => slot.time !== null)?.time;
    const age = time ? ` The page shows data from ${clock(time)}.` : "";
    const word = connection === "stale" ? "Stale" : "Disconnected";
    return { tone: "bad", word, warning: `No gateway answers. Reconnecting.${age}` };
  }
  if (!state) return { tone: "quiet", word: "Connecting" };
  const warning = state.problems.join(" ") || undefined;
  if (state.live) return { tone: warning ? "warn" : "good", word: "Live", warning };
  return warning ? { tone: "bad", word: "Stalled", warning } : { tone: "quiet", word: "Idle" };
}

function Heading({ session, bar }: { session: Session; bar: TopBarProps }) {
  const { tone, word, warning } = statusOf(session);
  const gateway = session.gateway.value;
  const spare = session.hasSpare.value ? "with a second gateway ready" : "with no second gateway";
  return (
    <>
      <TopBar {...bar}>
        <nav>
          {TABS.map(([tab, label]) => (
            <a
              href={addressOf({ ...route.value, instrument: session.description.name, tab })}
              aria-current={tab === (route.value.tab ?? "live") ? "page" : undefined}
            >
              {label}
            </a>
          ))}
        </nav>
        <span class="apart" role="status" title={gateway ? `From ${gateway}, ${spare}` : undefined}>
          <Badge tone={tone}>{word}</Badge>
        </span>
      </TopBar>
      {warning && (
        <p class={`banner ${tone}`} role="alert">
          {warning}
        </p>
      )}
    </>
  );
}

/** Tells a visitor why the live counts are blank. */
function Withheld({ session }: { session: Session }) {
  const state = session.state.value;
  if (state?.withheld === undefined || state.run) return null;
  return (
    <p class="banner quiet" role="note">
      {state.withheld && "Another proposal's run is going on. "}
      Live counts are shown only during runs of your proposals:{" "}
      <bdi>{session.description.proposals?.join(", ")}</bdi>.
    </p>
  );
}

function Content({ session }: { session: Session }) {
  // Regions go on counting while another tab of the page is shown.
  const regions = useRegionCounts(session, route.value.regions ?? []);
  switch (route.value.tab) {
    case "runs":
      return <RunsPage session={session} />;
    case "orders":
      return <OrdersPage session={session} />;
    case "setup":
      return <SetupPage session={session} />;
    case "health":
      return <HealthPage session={session} />;
    default:
      return <LivePage session={session} regions={regions} />;
  }
}

export function InstrumentPage(props: { description: Description; bar: TopBarProps }) {
  const { description, bar } = props;
  const { name, pulse_hz, window_pulses, gateways, banks, monitors } = description;
  // Any other change keeps the windows that the page has collected.
  const identity = JSON.stringify([name, pulse_hz, window_pulses, gateways, banks, monitors]);
  const session = useMemo(() => new Session(description), [identity]);
  useLayoutEffect(() => session.redescribe(description), [session, JSON.stringify(description)]);
  useLayoutEffect(() => () => session.close(), [session]);
  return (
    <>
      <Heading session={session} bar={bar} />
      <Withheld session={session} />
      <RunBar session={session} />
      <Content session={session} />
    </>
  );
}
