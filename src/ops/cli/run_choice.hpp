#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cluster/access/cluster.hpp"
#include "ops/cli/command.hpp"
#include "pipeline/catalogue/entry.hpp"
#include "serve/offline/run.hpp"

namespace halvard::cli {

/// The options that name a finished run, and say where its events are.
struct RunChoice {
  std::string instrument;
  RunId run = kNoRun;
  std::vector<store::Path> archives;

  void define_run(CLI::App& command) {
    command.add_option("NAME", instrument, "The instrument")->required();
    command.add_option("--run", run, "The finished run")
        ->required()
        ->check(CLI::PositiveNumber)
        ->type_name("ID");
  }

  void define_archives(CLI::App& command) {
    command
        .add_option("--archive", archives,
                    "Read only this archive, such as a backup; repeat it for several")
        ->allow_extra_args(false)
        ->check(CLI::ExistingDirectory);
  }

  /// As `cluster_option`. If only archives are named, the result has just their instrument.
  std::function<cluster::Cluster()> define_cluster(CLI::App& command) const;

  /// The run's streams, with the description that they were saved under.
  struct Saved {
    std::shared_ptr<const Instrument> instrument;
    offline::History history;
  };
  Saved open(const cluster::Cluster& cluster) const;
  Saved open(const cluster::Cluster& cluster, offline::Directories directories) const;

  /// Opens the streams for `read`, and returns its result. If that fails and a deletion of the run
  /// has come meanwhile, it begins again, and so meets the run as deleted and not as damaged.
  int read_saved(const cluster::Cluster& cluster,
                 const std::function<int(offline::History&)>& read) const;

  /// The run, with its late part and all the late events that are known by now.
  offline::Run load(const cluster::Cluster& cluster, offline::History& history) const;

  /// The first half of `load`. `offline::await_late` is the second.
  offline::Run find(const cluster::Cluster& cluster, offline::History& history) const;

  /// Saves a note on the run for the gateways to show, with the time. Without a running cluster
  /// there is nobody to tell. With `read`, it is saved only if the cluster's run is that one.
  /// `also` may change more of the run's record.
  void note(const cluster::Cluster& cluster, const char* name, nlohmann::json text,
            const offline::Run* read,
            const std::function<void(catalogue::Record&)>& also = {}) const;
};

}  // namespace halvard::cli
