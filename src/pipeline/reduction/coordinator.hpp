#pragma once

#include <deque>
#include <map>

#include "compute/fold/totals.hpp"
#include "pipeline/reduction/dealer.hpp"
#include "pipeline/reduction/past_settings.hpp"
#include "pipeline/reduction/planner.hpp"
#include "pipeline/reduction/rival_reader.hpp"

namespace halvard::reduction {

/// Sees one reduction through. It reads the order, what came late and then the frames, has the
/// jobs done, and adds them up. It saves nothing, so any process can begin the same again.
class Coordinator {
 public:
  /// `done` may destroy it. The references outlive it.
  Coordinator(Host& host, const Instrument& instrument, Request request,
              std::function<void(Outcome)> done);

  const Progress& progress() const { return progress_; }

 private:
  /// Only the adding thread touches it.
  struct Sums {
    Totals on_time;
    Totals late;
    Bytes result;
  };

  void read_order();
  void begin(ReductionOrder order);
  void make_planner(SensorRivals late_rivals);
  void read_late_from(SourceIndex first);
  void read_frames();
  void take(const log::Delivery& entry);
  /// By the description that the order tries out. False means not yet.
  bool describe_flight(Frame& frame);
  void plan();
  void note_version(const Window& window);
  void check_order();
  void add(const Job& job, JobReply reply);
  /// Whatever `work` throws ends the reduction.
  void offload(std::function<void()> work);
  void advance();
  void fail(const std::string& cause);
  void end(Outcome outcome);

  Host& host_;
  const Instrument& instrument_;
  Request request_;
  std::function<void(Outcome)> done_;
  ReductionOrder order_;
  PastSettings settings_;
  /// By version of the settings.
  std::map<uint64_t, std::pair<FlightPlan, std::vector<NamedMotor>>> flight_plans_;
  std::deque<Commit> unplanned_;
  /// The first window of each version of the settings, until the order has been checked against it.
  std::deque<Window> unchecked_;
  std::optional<uint64_t> newest_version_;
  /// Of its intent. A backfill's was checked when it was given.
  bool needs_check_ = !request_.order;
  /// `settings_` sees to it that all those versions agree on it.
  std::string axis_unit_;
  std::optional<RivalReader> rival_reader_;
  std::unique_ptr<Planner> planner_;
  std::unique_ptr<Dealer> dealer_;
  std::unique_ptr<log::Reader> reader_;
  std::shared_ptr<Sums> sums_ = std::make_shared<Sums>();
  std::deque<Pending> offloaded_;
  bool is_summed_ = false;
  Progress progress_;
  Pending ending_;
};

}  // namespace halvard::reduction
