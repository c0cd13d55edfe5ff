#include "ops/bench/trial_result.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <cmath>

#include "base/error.hpp"
#include "ops/bench/counts.hpp"

namespace halvard::bench {
namespace {

std::map<std::string, double> late_shares(const Waits& waits) {
  std::map<std::string, double> shares;
  for (const auto& [step, count] : waits.late) {
    shares[step] = static_cast<double>(count) / static_cast<double>(waits.complete.count);
  }
  return shares;
}

using Json = nlohmann::ordered_json;

constexpr size_t kMaxProblemsShown = 20;

/// The worst of each role's faults.
std::map<std::string, FaultCost> by_role(const std::vector<FaultCost>& faults) {
  std::map<std::string, FaultCost> worst;
  for (const FaultCost& cost : faults) {
    FaultCost& role = worst[cost.fault.role];
    role.wait_ms = std::max(role.wait_ms, cost.wait_ms);
    role.gap_ms = std::max(role.gap_ms, cost.gap_ms);
  }
  return worst;
}

Json number(double value) {
  return std::isinf(value) ? Json("infinite") : Json(std::round(value * 1000) / 1000);
}

Json json_of(const Spread& spread) {
  if (spread.count == 0) return nullptr;
  return {{"p50", number(spread.p50)}, {"p99", number(spread.p99)}, {"max", number(spread.max)}};
}

Json json_of(const RoleCost& cost) {
  return {{"processes", std::llround(cost.processes)},
          {"cores", number(cost.cores)},
          {"private_mb", number(cost.private_mb)},
          {"largest_private_mb", number(cost.largest_private_mb)}};
}

Json json_of(const FaultCost& cost) {
  return {{"wait_ms", number(cost.wait_ms)}, {"gap_ms", number(cost.gap_ms)}};
}

std::string row(std::string_view name, const Spread& spread) {
  if (spread.count == 0) return {};
  return fmt::format("{:<34}{:>9.1f}{:>9.1f}{:>9.1f}\n", name, spread.p50, spread.p99, spread.max);
}

std::string row(std::string_view name, const RoleCost& cost) {
  return fmt::format("{:<12}{:>10.0f}{:>8.2f}{:>12.0f}{:>12.1f}\n", name, cost.processes,
                     cost.cores, cost.private_mb, cost.largest_private_mb);
}

std::string waits_text(const Waits& waits) {
  std::string text = fmt::format("\n{:<34}{:>9}{:>9}{:>9}\n", "ms", "p50", "p99", "max");
  text += row("window close to complete frame", waits.complete);
  for (const auto& [name, spread] : waits.stages) text += row("  " + name, spread);
  text += row("the same, in the warm-up", waits.warm_up);
  text += row("window close to picture", waits.close_to_picture);
  text += row("  complete frame to its picture", waits.picture);
  text += row("pulse end to acknowledgement", waits.acknowledged);
  text += fmt::format("\nlongest gap between frames: {:.0f} ms\npartial frames: {}\n",
                      waits.longest_gap_ms, waits.partial_frames);
  for (const auto& [step, share] : late_shares(waits)) {
    text += fmt::format("over 250 ms, and longest in \"{}\": {:.1f}%\n", step, 100 * share);
  }
  if (waits.final_totals_ms) {
    text += fmt::format("run stop to final totals: {:.0f} ms\n", *waits.final_totals_ms);
  }
  if (waits.faults.empty()) return text;
  text += fmt::format("\n{:>6}  {:<26}{:>12}{:>12}\n", "at s", "fault", "max wait", "max gap");
  for (const FaultCost& cost : waits.faults) {
    text += fmt::format("{:>6.1f}  {:<10}{:<16}{:>12.0f}{:>12.0f}\n",
                        to_seconds(Duration(cost.fault.time_ns - waits.begin_ns)), cost.fault.kind,
                        cost.fault.name, cost.wait_ms, cost.gap_ms);
  }
  return text;
}

std::string costs_text(const Costs& costs) {
  if (costs.roles.empty()) return {};
  std::string text = fmt::format("\n{:<12}{:>10}{:>8}{:>12}{:>12}\n", "role", "processes", "cores",
                                 "private MB", "largest MB");
  std::string clients;
  for (const auto& [name, cost] : costs.roles) {
    (name == kGeneratorLabel || name == kViewersLabel ? clients : text) += row(name, cost);
  }
  text += row("CLUSTER", costs.cluster) + clients + fmt::format("\n{:<24}{:>10}\n", "hop", "MB/s");
  for (const auto& [hop, rate] : costs.mb_per_s) {
    if (rate >= 0.05) text += fmt::format("{:<24}{:>10.1f}\n", hop, rate);
  }
  return text;
}

std::string course_text(std::string_view what, const auto& courses) {
  if (courses.empty()) return {};
  std::string text = fmt::format("\n{} of the largest process, in each tenth of the time\n", what);
  for (const auto& [name, course] : courses) {
    text += fmt::format("{:<16}{:>8.1f}\n", name, fmt::join(course, ""));
  }
  return text;
}

std::string problems_text(const std::vector<std::string>& problems) {
  if (problems.empty()) {
    return "\nEvery count is right: each frame, the recount and the workers' audit.\n";
  }
  std::string text = fmt::format("\nNOT EXACT: {} problems\n", problems.size());
  for (size_t index = 0; index < std::min(problems.size(), kMaxProblemsShown); ++index) {
    text += "  " + problems[index] + "\n";
  }
  return text;
}

std::string brief(const Waits& waits) {
  return fmt::format("{:>6.0f}{:>6.0f}{:>8.0f}{:>6.0f}{:>8}", waits.complete.p50,
                     waits.complete.p99, waits.close_to_picture.p99, waits.acknowledged.p99,
                     waits.partial_frames);
}

std::string brief(const Costs& costs) {
  std::string text =
      fmt::format("{:.1f} cores, {:.1f} GB;", costs.cluster.cores, costs.cluster.private_mb / 1e3);
  for (const auto& [name, cost] : costs.roles) text += fmt::format(" {} {:.1f}", name, cost.cores);
  return text;
}

}  // namespace

std::string TrialResult::text() const {
  std::string text = fmt::format(
      "{:.2f} M events/s; {} windows; {} faults; {} viewers, of which {} timed\n",
      waits.events_per_s / 1e6, waits.windows, waits.faults.size(), viewers, waits.timed_viewers);
  text += waits_text(waits) + costs_text(costs);
  text += course_text("private MB", costs.memory_mb_over_time) +
          course_text("MB on disk", costs.disk_mb_over_time);
  return text + problems_text(problems);
}

std::string TrialResult::json() const {
  Json all = {{"exact", problems.empty()},
              {"problems", problems},
              {"events_per_s", std::llround(waits.events_per_s)},
              {"windows", waits.windows},
              {"viewers", viewers},
              {"timed_viewers", waits.timed_viewers},
              {"pictures_per_viewer", number(pictures_per_viewer)},
              {"wait_ms", json_of(waits.complete)},
              {"warm_up_wait_ms", json_of(waits.warm_up)},
              {"close_to_picture_ms", json_of(waits.close_to_picture)},
              {"picture_wait_ms", json_of(waits.picture)},
              {"acknowledgement_ms", json_of(waits.acknowledged)},
              {"longest_gap_ms", number(waits.longest_gap_ms)},
              {"partial_frames", waits.partial_frames},
              {"late_shares", late_shares(waits)},
              {"final_totals_ms", waits.final_totals_ms ? number(*waits.final_totals_ms) : Json()},
              {"faults", Json::array()},
              {"cluster", json_of(costs.cluster)}};
  for (const auto& [name, spread] : waits.stages) all["stages_ms"][name] = json_of(spread);
  for (const FaultCost& cost : waits.faults) {
    Json& fault = all["faults"].emplace_back(json_of(cost));
    fault.update({{"kind", cost.fault.kind}, {"role", cost.fault.role}, {"name", cost.fault.name}});
  }
  for (const auto& [role, cost] : by_role(waits.faults)) all["faulted_roles"][role] = json_of(cost);
  for (const auto& [role, cost] : costs.roles) all["roles"][role] = json_of(cost);
  for (const auto& [hop, rate] : costs.mb_per_s) all["mb_per_s"][hop] = number(rate);
  all["memory_mb_over_time"] = costs.memory_mb_over_time;
  all["disk_mb_over_time"] = costs.disk_mb_over_time;
  return all.dump();
}

bool FacilityResult::exact() const {
  return std::ranges::all_of(instruments,
                             [](const Row& row) { return row.quiet.exact() && row.storm.exact(); });
}

std::string FacilityResult::text() const {
  const Row& first = instruments.front();
  std::string text = fmt::format(
      "{0} instruments at {1:.2f} M events/s each: quiet | with {2} faults on {3}\n"
      "ms          {4} |{4}\n",
      instruments.size(), first.quiet.waits.events_per_s / 1e6, first.storm.waits.faults.size(),
      first.name, "   p50   p99 picture   ack partial");
  std::vector<std::string> problems;
  std::vector<double> ratios;
  for (const Row& row : instruments) {
    if (&row != &first)
      ratios.push_back(row.storm.waits.complete.p99 / row.quiet.waits.complete.p99);
    text += fmt::format("{:<12}{} |{}\n", row.name, brief(row.quiet.waits), brief(row.storm.waits));
    for (const TrialResult* run : {&row.quiet, &row.storm}) {
      for (const std::string& problem : run->problems)
        problems.push_back(row.name + ": " + problem);
    }
  }
  if (const Spread ratio = spread_of(ratios); ratio.count > 0) {
    text += fmt::format("the others' p99, storm over quiet: median {:.2f}, worst {:.2f}\n",
                        ratio.p50, ratio.max);
  }
  text += fmt::format("quiet: {}\nstorm: {}\n", brief(first.quiet.costs), brief(first.storm.costs));
  return text + problems_text(problems);
}

std::string FacilityResult::json() const {
  Json all = {{"exact", exact()}};
  for (const Row& row : instruments) {
    all["instruments"][row.name] = {{"quiet", Json::parse(row.quiet.json())},
                                    {"storm", Json::parse(row.storm.json())}};
  }
  return all.dump();
}

TrialResult judge(const Records& records, const Instrument& instrument, Duration warm_up) {
  TrialResult verdict{.waits = measure_waits(records, instrument, warm_up),
                      .viewers = records.viewers.size(),
                      .problems = check_counts(records)};
  if (verdict.waits.timed_viewers == 0) throw Error("the records have no viewer that kept reading");
  verdict.costs = measure_costs(records, verdict.waits.begin_ns, verdict.waits.end_ns);
  for (const ViewerLog& viewer : records.viewers) {
    if (!viewer.prompt) continue;
    verdict.pictures_per_viewer +=
        static_cast<double>(viewer.pictures) / static_cast<double>(verdict.waits.timed_viewers);
  }
  return verdict;
}

}  // namespace halvard::bench
