#pragma once

#include "model/instrument/names.hpp"
#include "storage/archive/directory.hpp"
#include "storage/log/archiver_order.hpp"
#include "storage/pieces/fetcher.hpp"

namespace halvard::reduction {

/// A process's threads for reductions.
struct Threads {
  /// So many fold. The one with this number adds up their counts.
  size_t count = 1;
  /// As `Env::offload`, but work waits only for earlier work of its own thread.
  std::function<Pending(size_t thread, std::function<void()> work, std::function<void()> done)> run;

  static Threads only_background_of(Env& env) {
    return {1, [&env](size_t /*thread*/, std::function<void()> work, std::function<void()> done) {
              return env.offload(std::move(work), std::move(done));
            }};
  }
};

/// What the reductions of one process share.
struct Host {
  Host(Env& process, const log::Roster& roster, Threads its_threads,
       std::shared_ptr<archive::Directory> its_archive)
      : env(process),
        threads(std::move(its_threads)),
        archive(std::move(its_archive)),
        log(log::make_client(process, roster)),
        pieces(process, roster) {}

  Env& env;
  Threads threads;
  /// Null unless it is an archiver.
  std::shared_ptr<archive::Directory> archive;
  std::unique_ptr<log::Client> log;
  pieces::Fetcher pieces;
};

/// The processes that reduce, with those that keep the stream first. They are the archivers, or the
/// instrument's roots in a cluster that has none.
inline std::vector<Address> reducers_for(const log::Roster& roster, const Instrument& instrument,
                                         const std::string& stream) {
  if (!roster.archivers.empty()) return log::archiver_order(roster, stream);
  std::vector<Address> roots;
  for (uint32_t root = 0; root < instrument.processes.roots; ++root)
    roots.push_back(address_in(instrument.name, process_name("root", root)));
  return roots;
}

}  // namespace halvard::reduction
