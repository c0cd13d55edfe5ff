#include "formats/slow_frame.hpp"

namespace halvard {
namespace {

constexpr const char* kSlowFrameState = "slow";
constexpr const char* kStepState = "step";

}  // namespace

double SlowFrame::seconds() const {
  double sum = 0;
  for (const auto& [name, taken] : steps) sum += taken;
  return sum;
}

const std::pair<std::string, double>& SlowFrame::longest_step() const {
  return *std::ranges::max_element(steps, {}, &std::pair<std::string, double>::second);
}

Report SlowFrame::to_part() const {
  Report part{.state = kSlowFrameState,
              .metrics = {{"number", static_cast<double>(number)},
                          {"frames", static_cast<double>(frames)},
                          {"age_seconds", age_seconds}}};
  for (const auto& [name, taken] : steps)
    part.parts.push_back({.name = name, .state = kStepState, .metrics = {{"seconds", taken}}});
  for (const std::string& name : awaited) part.parts.push_back({name, "awaited"});
  return part;
}

std::optional<SlowFrame> SlowFrame::from_part(const Report& part) {
  if (part.state != kSlowFrameState) return std::nullopt;
  std::map<std::string, double> metrics = part.metrics;
  SlowFrame frame{static_cast<uint64_t>(metrics["number"]),
                  static_cast<uint64_t>(metrics["frames"]), metrics["age_seconds"]};
  for (Report detail : part.parts) {
    if (detail.state == kStepState) {
      frame.steps.emplace_back(detail.name, detail.metrics["seconds"]);
    } else {
      frame.awaited.push_back(detail.name);
    }
  }
  return frame.steps.empty() ? std::nullopt : std::optional(frame);
}

}  // namespace halvard
