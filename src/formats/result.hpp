#pragma once

// A result is what a user's own program has worked out from a run. The run's record in the
// catalogue has the newest version of each, and a table's or an array's numbers are the body of an
// entry.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "formats/frame_commit.hpp"

namespace halvard {

struct ResultAxis {
  std::string name;
  std::string unit;
  /// The edges of its cells, or a point for each.
  std::vector<double> places;
  MSGPACK_DEFINE(name, unit, places)
};

/// It has either numbers, which are NaN where there is none, or texts.
struct ResultColumn {
  std::string name;
  std::string unit;
  std::vector<double> values;
  /// It may be empty.
  std::vector<double> errors;
  std::vector<std::string> texts;
  MSGPACK_DEFINE(name, unit, values, errors, texts)
};

/// An array has one column, in C order, and either no axes or one for each dimension.
struct ResultValues {
  std::vector<ResultColumn> columns;
  std::vector<ResultAxis> axes;
  MSGPACK_DEFINE(columns, axes)
};

/// What a result took from a run, beside its own run's counts.
struct RunUse {
  /// It has less than the run's final counts.
  bool is_partial = false;
  /// How many the run had when its counts were read.
  uint64_t late_events = 0;
  /// By name, the versions of the run's results that it used.
  std::map<std::string, uint64_t> results;
  MSGPACK_DEFINE(is_partial, late_events, results)
};

struct Result {
  enum class Kind : uint8_t { kNumber, kArray, kTable };

  Kind kind = Kind::kNumber;
  /// These two are a number's.
  double value = 0;
  std::optional<double> error;
  std::string unit;
  /// A table's is its number of rows.
  std::vector<uint32_t> shape;
  /// The entry of the catalogue whose body is its `ResultValues`, unless it is a number.
  std::optional<Offset> at;

  /// Those that it was made from.
  PulseRange pulses;
  /// Some of their counts may have been still to come.
  bool is_partial = false;
  /// How many its run had by then.
  uint64_t late_events = 0;

  uint64_t version = 0;
  std::string by;
  int64_t published_ns = 0;
  std::map<RunId, RunUse> used;
  MSGPACK_DEFINE(kind, value, error, unit, shape, at, pulses, is_partial, late_events, version, by,
                 published_ns, used)
};

struct RunResults {
  std::map<std::string, Result> by_name;
  /// How often any has been published or withdrawn, or `overtaken` has grown.
  uint64_t changes = 0;
  /// The highest version of any that was withdrawn, so that a name never has one version twice.
  uint64_t withdrawn = 0;
  /// Of all the entries that those changes have added to the catalogue.
  uint64_t stored_bytes = 0;
  /// The ids of the last few changes, oldest first, and the versions that they made.
  std::vector<std::pair<uint64_t, uint64_t>> recent;
  /// By name, why one is out of date by what has become of a run that it used. An exporter saves
  /// this, so that the run's file is written again. Other readers work it out afresh.
  std::map<std::string, std::string> overtaken;
  MSGPACK_DEFINE(by_name, changes, withdrawn, stored_bytes, recent, overtaken)
};

/// How far a run has come.
struct RunReach {
  /// `published` is the end of the newest window.
  RunReach(const RunSummary& run, Pulse published);

  PulseRange pulses;
  bool is_finished = false;
  uint64_t late_events = 0;
};

/// For how long the run has gone on since the result's last pulse.
double seconds_behind(const Result& result, const RunReach& run, double pulse_hz);
/// A clause that says why, or nothing if it is current. While its run goes on, a result may lag a
/// little, since it takes time to work out. The other runs that it used must have finished.
std::string why_out_of_date(const RunResults& results, const std::string& name, const RunReach& run,
                            double pulse_hz);

}  // namespace halvard

MSGPACK_ADD_ENUM(halvard::Result::Kind)
