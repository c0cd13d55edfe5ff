#pragma once

// What passes between the thread that serves viewers and an instrument's query engine.

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/time.hpp"
#include "formats/result.hpp"
#include "serve/api/run_filter.hpp"
#include "serve/api/scope.hpp"
#include "serve/api/view.hpp"

namespace halvard::gateway {

/// The newest runs among those with ids under `before`.
struct RunPage {
  std::optional<RunId> before;
  size_t limit = 100;
  RunFilter filter;
};

/// What the commands so far come to.
struct Orders {
  Ordered ordered;
  /// Where the timing stream stood when this last changed.
  Pulse at;
  /// Null if they are not known.
  std::shared_ptr<const Settings> settings;

  /// The newer of its settings and of those that frames have shown.
  const Settings& settings_or(const Settings& shown) const {
    return settings && settings->version > shown.version ? *settings : shown;
  }
};

/// What is asked of a run's published results.
struct ResultsWanted {
  /// This one with its values. If it is empty, all without theirs.
  std::string name;
  /// The answer about all waits so long for their `changes` to differ from this.
  std::optional<uint64_t> after;
  Duration wait{};
  /// None of them, but what one is stamped with.
  bool only_run = false;
};

struct ShownRun {
  RunReach reach;
  Preset preset;
};

struct Question {
  /// Without it, the question is about `run`, or else about `page`.
  std::optional<View> view;
  std::optional<RunId> run;
  RunPage page;
  /// The answer waits until this frame is included,
  uint64_t seq = 0;
  /// and every frame up to this number,
  uint64_t number = 0;
  /// and until its version is not this one.
  uint64_t known_version = 0;
  /// Whether what the gateway knows will do, though the log may know more.
  bool stale = false;
  /// Unless this is empty, only a finished run is answered for, and this is the cause of a refusal.
  std::string doubt;
  /// The answer should include the runs that the timing stream has before this entry.
  Offset runs_end;
  /// Someone waits for this one answer, so it goes before the live views, which can skip a picture.
  bool requested = false;
  /// It gets no answer but a refusal, and keeps its region counted while it is open.
  bool only_keeps = false;
  /// The answer about `run` waits this long for it to finish.
  Duration for_finish{};
  /// It has the rates of the run's detectors too.
  bool with_rates = false;
  /// It is about these, and not the record of `run`.
  std::optional<ResultsWanted> results;
  /// It is refused if it touches a run that this does not see. A page leaves those out.
  Scope scope = Scope::everything();
  /// The scope must own `run`, which is to be changed.
  bool steers = false;
  /// It is only about whose `run` is.
  bool only_owner = false;
};

struct Answer {
  Status status = Status::kOk;
  /// A picture without its view's id, CSV or JSON; or the cause of a refusal.
  Bytes body;
  /// The last frame that it includes.
  uint64_t seq = 0;
  /// Never 0. Answers for one view that have the same version have the same counts.
  uint64_t version = 1;
  /// For a CSV file, its run and pulses as a part of its name.
  std::string extent;
  /// For the download of a curve.
  std::shared_ptr<const Curve> curve;
  /// For the record of one run.
  LateDoubts late_doubts;
  /// For a CSV file.
  std::vector<std::string> notes;
  /// For `ResultsWanted::only_run`.
  std::shared_ptr<const ShownRun> run;
  /// For `only_owner`.
  std::optional<RunOwner> owner;
};

/// Calls back once with the answer, unless the handle is dropped first.
using Ask = std::function<std::shared_ptr<void>(Question, std::function<void(Answer)>)>;

/// What a query engine knows of its instrument just now.
struct EngineStatus {
  uint64_t seq = 0;
  Pulse published;
  /// How many windows are partial, and what the oldest of them lacks.
  size_t open_windows = 0;
  std::vector<std::string> missing;
  std::optional<RunSummary> run;
  RunId last_run = kNoRun;
  std::shared_ptr<const Settings> settings;
  size_t window_bytes = 0;
  size_t sum_bytes = 0;
  /// As in the frame state.
  Offset timing_next;
  /// The last frame that `run` and `published` include. Only `seq` says how far the bins are.
  uint64_t runs_seq = 0;
  /// The sources that `run` waits for.
  std::vector<std::string> awaited;
  /// Why no run may be started just now, if none may.
  std::string no_start;
};

struct FetchedSettings {
  Settings settings;
  /// Why one of their tables has no values, if one has none.
  std::string failure;
};

}  // namespace halvard::gateway
