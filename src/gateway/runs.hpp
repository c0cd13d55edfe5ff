#pragma once

#include <functional>
#include <map>

#include "frames/book.hpp"
#include "gateway/fields.hpp"
#include "gateway/question.hpp"
#include "instrument/instrument.hpp"
#include "runtime/env.hpp"

namespace halvard::gateway {

/// An instrument's runs: those in its book, and the older ones in etcd's catalogue.
class Runs {
 public:
  /// `on_refreshed` is called whenever a `refresh` has ended, well or not.
  Runs(Env& env, const Instrument& instrument, const Book& book,
       std::function<void()> on_refreshed);

  /// Remembers a run that leaves the book.
  void note(const Commit& commit);
  /// Reads the catalogue and the verdicts again, unless that is under way.
  void refresh();
  /// Whether the catalogue has been read at all. Every later run passes through `note`.
  bool loaded() const { return loaded_; }
  /// Whether a refresh has succeeded within the last second.
  bool fresh() const { return env_.now() < fresh_until_; }

  const RunSummary* find(RunId run) const;
  /// The run that is going on, or else planned, or else the newest that is stopping.
  const RunSummary* current() const;
  /// The newest run that has begun, or `kNoRun`.
  RunId newest() const;

  // These two throw a `Refusal`: if the catalogue has not been read, or there is no such run.
  void require_catalogue() const;
  const RunSummary& require(RunId run) const;
  Json describe(const RunSummary& run) const;
  Json describe(const RunPage& page) const;

 private:
  void read_verdicts();

  Env& env_;
  const Instrument& instrument_;
  const Book& book_;
  std::function<void()> on_refreshed_;
  std::map<RunId, RunSummary> catalogue_;
  std::map<RunId, Json> verdicts_;
  bool loaded_ = false;
  Instant fresh_until_;
  Pending refreshing_;
};

}  // namespace halvard::gateway
