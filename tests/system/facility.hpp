#pragma once

#include "cluster/facility/facility.hpp"
#include "formats/frame_commit.hpp"
#include "log/log_nodes.hpp"
#include "store/memory_file_system.hpp"

namespace halvard::system {

/// One instrument of the facility test, in a simulated world, on the hosts that the product gives
/// it among twelve. It plays a tenth of the events, whose bytes count tenfold. The other
/// instruments are only traffic in the hosts' queues.
class SimulatedFacility {
 public:
  static constexpr size_t kInstruments = 12;

  struct Options {
    uint64_t seed = 0;
    size_t hosts = 48;
    size_t pulses = 1800;
    /// In place of the reference instrument's, such as `workers = 40, nodes = 40`.
    std::string processes;
    /// The share of the events that one bank has, if not 0. Another has it after so many pulses.
    double hot_share = 0;
    size_t hot_pulses = 180;
    uint32_t piece_copies = pieces::kQuorum;
  };
  /// A complete frame, when the first of two gateways had it.
  struct Arrival {
    Frame frame;
    /// By the wall clock.
    int64_t closed_ns = 0;
    int64_t arrived_ns = 0;
  };
  enum class Fault { kPause, kCut, kPowerLoss };

  /// The seed also picks the instrument. The last has all its banks on one source.
  explicit SimulatedFacility(const Options& options);

  /// Waits for a leader and the sources, and then starts a run and the beam.
  [[nodiscard]] bool start();
  /// Waits until every window is complete.
  [[nodiscard]] bool finish(Duration limit);
  void strike(const std::string& host, Fault fault, Duration length);

  /// By window.
  const std::map<Pulse, Arrival>& arrivals() const { return arrivals_; }
  /// Complete frames whose events are not those that were sent.
  size_t miscounted() const;
  uint64_t events_per_pulse() const { return events_per_pulse_; }
  /// The processes on a host, but for workers and other instruments'.
  std::vector<Address> processes_on(const std::string& host) const;
  std::optional<std::string> leader_host();
  /// Summed over the live processes of a role, and their parts.
  std::map<std::string, double> metrics(const std::string& role);

  const cluster::Facility& plan() const { return plan_; }
  const Instrument& instrument() const { return instrument_; }
  std::map<std::string, sim::Host>& hosts() { return hosts_; }
  /// The one of all the sources.
  sim::Host& client() { return client_; }
  sim::LogNodes& logs() { return *logs_; }
  sim::World& world() { return world_; }

 private:
  class Readout;
  struct Gateway;

  log::Roster roster_on(const std::string& host) const;
  std::shared_ptr<Role> make_role(Env& env, const cluster::Process& process);
  void show(const Frame& frame, int64_t now_ns);

  Options options_;
  cluster::Facility plan_;
  Instrument instrument_;
  std::vector<cluster::Process> processes_;
  log::Roster roster_;
  std::map<std::string, sim::Host> hosts_;
  sim::Host client_;
  std::map<Address, std::shared_ptr<sim::MemoryFileSystem>> archive_disks_;
  size_t joined_ = 0;
  uint64_t events_per_pulse_ = 0;
  std::optional<Instant> start_;
  int64_t start_ns_ = 0;
  std::map<Pulse, Arrival> arrivals_;
  Pulse complete_before_;
  sim::World world_;
  std::optional<sim::LogNodes> logs_;
};

}  // namespace halvard::system
