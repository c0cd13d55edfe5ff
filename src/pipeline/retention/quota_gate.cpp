#include "pipeline/retention/quota_gate.hpp"

#include "runtime/role.hpp"

namespace halvard::retention {

QuotaGate::QuotaGate(Env& env, Keepers keepers)
    : env_(env),
      keepers_(std::move(keepers)),
      polls_(env, [this](const Address& /*keeper*/, const Message& message) {
        std::optional<Report> report = decode<Report>(message.body);
        if (!report || !report->metrics.contains(kQuotaMetric)) return;
        used_ = report->metrics.at(kQuotaMetric);
        catch_up_end_ = report->metrics[kCatchUpMetric];
      }) {
  take_round();
}

void QuotaGate::take_round() {
  round_ = env_.after(1s, [this] { take_round(); });
  const std::vector<Address> keepers = keepers_();
  if (keepers.empty()) used_ = 0;
  for (const Address& keeper : keepers) polls_.ask(keeper, Packet::of(ReportRequest{}));
  polls_.end_round();
}

std::string QuotaGate::objection(Pulse pulse) const {
  if (used_ < 1 || static_cast<double>(pulse.value) < catch_up_end_) return {};
  return "The instrument has used up its `quota_gb`, so events are held back.";
}

}  // namespace halvard::retention
