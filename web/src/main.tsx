import { render } from "preact";
import { useLayoutEffect } from "preact/hooks";
import { instrumentPath, learnGateways, refusal, setToken, token } from "./api/http";
import { finishSignOn } from "./api/sign-on";
import type { Cluster, Description } from "./api/types";
import { usePolled } from "./model/hooks";
import { route } from "./model/route";
import { InstrumentPage } from "./pages/instrument";
import { OverviewPage } from "./pages/overview";
import { Notices } from "./parts/controls";
import { TopBar } from "./parts/top-bar";
import "./style.css";
import "./pages.css";

const OVERVIEW_POLL_MS = 1000;
const OVERVIEW_DOUBT_MS = 1000;
/** A description changes only with a restart, a token's rights or the sensors. */
const DESCRIPTION_POLL_MS = 5000;

/** The instrument of the address, or else the only one. */
function chosenInstrument(cluster: Cluster | null): string | undefined {
  if (route.value.tab === "overview") return undefined;
  const only = cluster?.instruments.length === 1 ? cluster.instruments[0]?.name : undefined;
  return route.value.instrument ?? only;
}

function Refusal({ cause }: { cause: string }) {
  return (
    <>
      <TopBar cluster={null} />
      <p class="banner bad" role="alert">
        Sign in to watch: {cause}{" "}
        {token.value !== null && <button onClick={() => setToken(null)}>Forget my token</button>}
      </p>
    </>
  );
}

function Facility() {
  const cluster = usePolled<Cluster>(
    "/api/cluster",
    OVERVIEW_POLL_MS,
    undefined,
    OVERVIEW_DOUBT_MS,
  );
  const instrument = chosenInstrument(cluster.value);
  const path = instrument === undefined ? null : instrumentPath(instrument);
  const description = usePolled<Description>(path, DESCRIPTION_POLL_MS);
  useLayoutEffect(() => learnGateways(cluster.value?.gateways ?? []), [cluster.value]);
  useLayoutEffect(() => {
    document.title = instrument === undefined ? "Halvard" : `${instrument} · Halvard`;
  }, [instrument]);

  if (cluster.value?.instruments.length === 0 && token.value !== null)
    return <Refusal cause="your token has the right to watch no instrument." />;
  const bar = { cluster: cluster.value, instrument };
  if (description.value && description.value.name === instrument) {
    return <InstrumentPage key={instrument} description={description.value} bar={bar} />;
  }
  const outdated = cluster.error && `${cluster.error} This page is out of date. Reconnecting.`;
  const problem = description.error ?? outdated;
  return (
    <>
      <TopBar {...bar} />
      {problem && (
        <p class="banner bad" role="alert">
          {problem}
        </p>
      )}
      {instrument === undefined && (
        <OverviewPage instruments={cluster.value?.instruments ?? []} known={!cluster.error} />
      )}
    </>
  );
}

function App() {
  return (
    <>
      {refusal.value === null ? <Facility /> : <Refusal cause={refusal.value} />}
      <Notices />
    </>
  );
}

void finishSignOn().then(() => render(<App />, document.body));
