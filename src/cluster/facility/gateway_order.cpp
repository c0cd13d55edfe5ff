#include "cluster/facility/gateway_order.hpp"

#include <algorithm>

namespace halvard::cluster {

std::vector<Process> gateways_for(const Facility& facility, const Instrument& instrument) {
  std::vector<Process> gateways = facility.processes("gateway");
  const size_t position = facility.number_of(instrument.name);
  const size_t first = (position - position % kOwnGateways) % gateways.size();
  std::ranges::rotate(gateways, gateways.begin() + static_cast<ptrdiff_t>(first));
  const auto apart = std::ranges::find_if(gateways, [&](const Process& gateway) {
    return facility.rack_of(gateway.host) != facility.rack_of(gateways.front().host);
  });
  if (apart != gateways.end()) std::rotate(gateways.begin() + 1, apart, apart + 1);
  return gateways;
}

std::vector<Process> own_gateways(const Facility& facility, const Instrument& instrument) {
  std::vector<Process> gateways = gateways_for(facility, instrument);
  gateways.resize(std::min(gateways.size(), kOwnGateways));
  return gateways;
}

bool is_own_gateway(const Facility& facility, const Instrument& instrument, uint32_t gateway) {
  return std::ranges::count(own_gateways(facility, instrument), gateway, &Process::index) > 0;
}

}  // namespace halvard::cluster
