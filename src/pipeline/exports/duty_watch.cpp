#include "pipeline/exports/duty_watch.hpp"

#include "model/instrument/names.hpp"
#include "pipeline/exports/queue.hpp"

namespace halvard::exports {
namespace {

constexpr Duration kDutyLookPause = 500ms;
/// Longer than a supervisor takes to restart a process.
constexpr Duration kDutyPatience = 3s;

}  // namespace

DutyWatch::DutyWatch(Env& env, const Instrument& instrument, uint32_t index,
                     std::function<void(bool)> on_change)
    : env_(env), on_change_(std::move(on_change)), relieved_at_(env.now()) {
  // The first root usually leads, so its host is the last to be burdened.
  for (uint32_t other = index + 1; other < instrument.processes.exporters; ++other)
    links_[address_in(instrument.name, process_name("exporter", other))] = nullptr;
  looking_ = env.after({}, [this] { look(); });
}

void DutyWatch::look() {
  looking_ = env_.after(kDutyLookPause, [this] { look(); });
  const Instant now = env_.now();
  const bool on_duty = links_.empty() || now - relieved_at_ > kDutyPatience;
  // A link to a machine that has lost power stays silent after its return.
  const bool redials = on_duty && now - dialled_at_ > kDutyPatience;
  if (redials) dialled_at_ = now;
  for (auto& [address, link] : links_) {
    if (!link || redials) {
      link = env_.dial(address);
      link->on_close = [&link = link](const std::string& /*reason*/) { link.reset(); };
      link->on_message = [this](const Message& message) {
        std::ignore = dispatch(message, [this](Report report) {
          if (report.metrics[kTroubledRunsMetric] == 0) relieved_at_ = env_.now();
        });
      };
    }
    link->send(ReportRequest{});
  }
  if (std::exchange(on_duty_, on_duty) != on_duty) on_change_(on_duty);
}

}  // namespace halvard::exports
