#include "fold/traffic.hpp"

#include "model/instrument/pixels.hpp"

namespace halvard::fold_testing {

Traffic::Traffic(const Instrument& instrument, uint32_t bank, double hottest)
    : random_(bank),
      geometry_(instrument, bank),
      ids_(pixel_ids(instrument.banks[bank])),
      hot_(ids_.size() / 1000 + 1),
      peaks_(30),
      hottest_(hottest) {
  for (uint32_t& position : hot_) position = static_cast<uint32_t>(random_() % ids_.size());
  for (double& peak : peaks_) peak = std::uniform_real_distribution(0.5, 3.7)(random_);
}

PulseEvents Traffic::pulse(size_t events) {
  std::uniform_real_distribution chance(0.0, 1.0);
  std::normal_distribution width(1.0, 0.002);
  PulseEvents result;
  for (size_t event = 0; event < events; ++event) {
    auto position = static_cast<uint32_t>(random_() % ids_.size());
    if (chance(random_) < 0.3) position = hot_[random_() % hot_.size()];
    if (chance(random_) < hottest_) position = static_cast<uint32_t>(ids_.size() / 3);
    const double d = chance(random_) < 0.5 ? peaks_[random_() % peaks_.size()] * width(random_)
                                           : 0.1 + 3.89 * chance(random_);
    result.pixels.push_back(ids_[position]);
    result.tofs_ns.push_back(static_cast<int32_t>(d * geometry_.at(position).difc * 1000));
  }
  return result;
}

std::vector<PulseEvents> Traffic::window(size_t events) {
  std::vector<PulseEvents> pulses(6);
  for (PulseEvents& one : pulses) one = pulse(events / pulses.size());
  return pulses;
}

}  // namespace halvard::fold_testing
