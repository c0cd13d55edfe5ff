#include "adapters/generator/ledger.hpp"

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/wall_clock.hpp"
#include "platform/files.hpp"

namespace halvard::generator {
namespace {

struct SentEvent {
  uint64_t pulse;
  uint32_t source;
  uint32_t veto_bits;
  uint32_t pixel;
  int32_t tof_ns;
};
static_assert(sizeof(SentEvent) == 24);

void require_good(const std::ostream& stream, const std::filesystem::path& path) {
  if (!stream) throw Error("cannot write {}: {}", path.string(), shell::last_error());
}

std::ofstream create(const std::filesystem::path& path) {
  if (path.empty()) return {};
  std::ofstream stream(path, std::ios::binary);
  require_good(stream, path);
  return stream;
}

std::string line_of(const Part& sum) {
  nlohmann::ordered_json readings = nlohmann::ordered_json::array();
  for (const Reading& reading : sum.readings) {
    readings.push_back({{"name", reading.name}, {"value", reading.value}});
  }
  return nlohmann::ordered_json{{"pulse", sum.pulse.pulse.value},
                                {"time_ns", sum.pulse.time_ns},
                                {"events", sum.events},
                                {"readings", readings},
                                {"charge_uah", sum.pulse.charge_uah},
                                {"veto_bits", sum.pulse.veto_bits},
                                {"acked_ns", system_ns()}}
             .dump() +
         "\n";
}

}  // namespace

Ledger::Ledger(size_t sources, std::filesystem::path lines, std::filesystem::path events)
    : sources_(sources),
      lines_path_(std::move(lines)),
      events_path_(std::move(events)),
      lines_(create(lines_path_)),
      events_(create(events_path_)) {}

void Ledger::sent(SourceIndex source, const PulseInfo& pulse, const Events& events) {
  std::vector<SentEvent> rows;
  for (size_t event = 0; event < events.tofs_ns.size(); ++event) {
    rows.push_back({pulse.pulse.value, source, pulse.veto_bits,
                    events.pixels.empty() ? 0 : events.pixels[event], events.tofs_ns[event]});
  }
  const std::scoped_lock lock(events_mutex_);
  events_.write(reinterpret_cast<const char*>(rows.data()),
                static_cast<std::streamsize>(rows.size() * sizeof(SentEvent)));
  require_good(events_.flush(), events_path_);
}

void Ledger::acknowledged(Part part) {
  const std::scoped_lock lock(mutex_);
  auto& [parts, sum] = waiting_[part.pulse.pulse];
  sum.pulse = part.pulse;
  sum.events += part.events;
  sum.readings.insert(sum.readings.end(), part.readings.begin(), part.readings.end());
  if (++parts < sources_) return;
  ++tally_.pulses;
  tally_.events += sum.events;
  if (!lines_path_.empty()) require_good(lines_ << line_of(sum) << std::flush, lines_path_);
  waiting_.erase(waiting_.begin(), waiting_.upper_bound(part.pulse.pulse));
}

Tally Ledger::tally() const {
  const std::scoped_lock lock(mutex_);
  return tally_;
}

}  // namespace halvard::generator
