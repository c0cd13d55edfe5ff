#pragma once

#include <map>

#include "serve/curves/past_geometry.hpp"
#include "serve/curves/stack.hpp"
#include "serve/queries/run_query.hpp"

namespace halvard::gateway {

/// A scan's first runs, added up for one histogram's pictures or for one curve.
struct ScanSum {
  /// Adds a run for pictures. Throws a `Refusal` if it does not fit the others.
  void add(const Instrument& instrument, const Summed& run, const PastGeometry::Found& found,
           const std::vector<std::string>& its_notes);
  /// It changes with the runs that it has, and with how many it lacks.
  uint64_t version(size_t runs_of_scan) const;
  size_t bytes() const;

  /// The key of the proposals that it is for.
  std::string scope;
  std::vector<ScanRun> runs;
  /// Since when it has lacked some, if it does.
  std::optional<Instant> behind_since;
  Instant used;
  /// When the newest list of the scan's runs was made that it has been held to.
  Instant listed_at;

  std::optional<Summed> summed;
  size_t summed_bytes = 0;
  Masked masked;
  Parts groupings;
  std::vector<std::string> notes;

  /// For a curve: the first run's, which the others must be like.
  std::optional<Measurement> first;
  std::shared_ptr<const Stack> stack;
  Pending stacking;
  std::string failure;
};

/// Keeps the sums of scans for a while, so that each run is added only once.
class ScanSums {
 public:
  explicit ScanSums(Env& env) : env_(env) {}

  /// The view's, which has only the first of these runs, or none. It lasts until the next call, and
  /// may throw a `Refusal`. It is null if the list is outdated by one that another question made.
  ScanSum* hold(const View& view, const Scope& scope, const std::vector<ScanRun>& runs,
                Instant listed_at);
  void sweep();

 private:
  /// Of the proposals that hold the most, unless the asker's hold about as many.
  bool drop_one_of_greediest(const std::string& asker);
  void drop_unused_for(Duration time);

  Env& env_;
  std::map<std::string, ScanSum> held_;
};

/// The same view, with only those keys of its recipe that bear on one run of the sample.
View for_one_run(View view);

}  // namespace halvard::gateway
