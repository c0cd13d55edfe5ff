// The questions before a run is stopped, or cancelled.

import { list } from "../model/format";
import { usePolled } from "../model/hooks";
import { pagePath, type PageOfRuns } from "../model/run-search";
import type { Session } from "../model/session";
import { Dialog, type Answers } from "../parts/controls";

const POLL_MS = 1000;
/** As many as an instrument can have that have not ended. */
const NEWEST_RUNS = { limit: "32" };

interface Props {
  session: Session;
  run: number;
  onClose: () => void;
}

export function StopDialog({ session, run, onClose }: Props) {
  const path = pagePath(session.description.name, NEWEST_RUNS, null);
  const { value } = usePolled<PageOfRuns>(path, POLL_MS);
  const later = value?.runs
    .filter((one) => one.id > run && one.state !== "finished" && !one.cancelled)
    .reverse();
  const [next] = later ?? [];
  const stop = (answers: Answers) =>
    answers("all")
      ? session.command({ command: "stop_run", all: true }, "Every run stops")
      : session.command({ command: "stop_run", run }, "The run stops");
  return (
    <Dialog title={`Stop run ${run}?`} action="Stop" onSubmit={stop} onClose={onClose}>
      <p>It stops for everyone, at the next possible pulse, and cannot be resumed.</p>
      {!later && <p class="muted">If a run is queued, that then starts at once.</p>}
      {next?.queued && <p class="warn">Run {next.id} is queued, and then starts at once.</p>}
      {later && next && (
        <label>
          <input type="checkbox" name="all" /> Also cancel run{" "}
          {list(later.map(({ id }) => String(id)))}, and any ordered since
        </label>
      )}
    </Dialog>
  );
}

export function CancelDialog({ session, run, onClose }: Props) {
  const cancel = () => session.command({ command: "stop_run", run }, `Run ${run} is taken back`);
  return (
    <Dialog title={`Cancel run ${run}?`} action="Cancel run" onSubmit={cancel} onClose={onClose}>
      <p>It will not start. If it has started meanwhile, it stops.</p>
    </Dialog>
  );
}
