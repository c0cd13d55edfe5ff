#pragma once

#include "serve/pictures/sum.hpp"
#include "serve/queries/runs.hpp"

namespace halvard::gateway {

/// Holds one question to its scope. As a `RunQuery`'s, its methods give nothing or false while it
/// waits for the log, and may throw a `Refusal`.
class RunGate {
 public:
  /// Both outlive it.
  RunGate(Runs& runs, const Question& question) : runs_(runs), question_(question) {}

  /// These two refuse what the scope may not have. A sum may span several runs of its own, with the
  /// pauses between them.
  bool admits(RunId run);
  bool admits(const Extent& extent);
  /// The same without a refusal. Its answers hold for the rest of the question.
  std::optional<bool> sees(RunId run);
  /// A run whose record is lost has an empty one.
  std::optional<RunOwner> owner_of(RunId id);
  /// Whose pulses are is known only from their sum. So a limited scope gets one refusal for a sum
  /// that is another's and for one that does not exist.
  Refusal as_told(const Refusal& refusal) const;

 private:
  /// The same, but a run that the scope owns may not say whether it is open.
  std::optional<RunOwner> owner_for_scope(RunId id);

  Runs& runs_;
  const Question& question_;
  std::optional<catalogue::Search> search_;
  std::optional<Instant> waiting_since_;
  std::map<RunId, bool> seen_;
};

}  // namespace halvard::gateway
