#pragma once

#include <map>
#include <memory>

#include "adapters/epics/program/channel.hpp"
#include "cluster/access/cluster_file.hpp"
#include "sdk/source/source.hpp"

namespace halvard::epics {

/// Is the source of every sensor that names a PV. Only one thread may use it.
class Forwarder {
 public:
  Forwarder(const cluster::Cluster& cluster, std::string instrument)
      : file_(cluster), instrument_(std::move(instrument)) {}

  /// `sensors` are all of the instrument's, with or without a PV.
  void follow(const std::vector<SensorOfPv>& sensors);
  void restate(const std::vector<std::string>& sensors, RunId run);
  /// Throws if a source has failed, as when another program has taken its place.
  void tick();
  /// Leaves each sensor without a value, since nobody watches it any more.
  void sign_off();

 private:
  struct Watched {
    SensorOfPv sensor;
    std::unique_ptr<Channel> channel;
  };

  Source& source_for(const std::string& name);

  cluster::ClusterFile file_;
  std::string instrument_;
  std::map<std::string, std::unique_ptr<Source>> sources_;
  std::map<std::string, Watched> watched_;
};

}  // namespace halvard::epics
