#include "adapters/kafka/reports.hpp"

#include <nlohmann/json.hpp>

#include <cstdio>

#include "base/error.hpp"

namespace halvard::kafka {
namespace {

void print(const nlohmann::ordered_json& line) {
  const std::string text = line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  if (std::puts(text.c_str()) < 0 || std::fflush(stdout) != 0) {
    throw Error("the bridge's reports cannot be written to standard output");
  }
}

}  // namespace

void Reports::ready(size_t partitions, Pulse next_pulse) {
  print({{"kind", "ready"}, {"partitions", partitions}, {"next_pulse", next_pulse.value}});
}

void Reports::tell(const std::vector<Incident>& incidents,
                   const std::vector<Partition>& partitions) {
  for (const Incident& incident : incidents) {
    const Partition& partition = partitions[incident.origin.partition];
    print({{"kind", incident.kind},
           {"topic", partition.topic},
           {"partition", partition.number},
           {"offset", incident.origin.offset},
           {"time_ns", incident.time_ns},
           {"events", incident.events},
           {"cause", incident.cause}});
    ++incidents_;
    left_out_ += incident.events;
  }
}

void Reports::summarise(uint64_t saved_events) const {
  print({{"kind", "summary"},
         {"messages", messages_},
         {"saved_events", saved_events},
         {"left_out_events", left_out_},
         {"incidents", incidents_}});
}

}  // namespace halvard::kafka
