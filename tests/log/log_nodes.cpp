#include "log/log_nodes.hpp"

#include "blobs/server.hpp"
#include "instrument/names.hpp"
#include "log/node.hpp"

namespace halvard::sim {

struct LogNodes::Process {
  Process(Env& env, std::shared_ptr<Storage> kept, const log::Roster& roster)
      : storage(std::move(kept)),
        store(env, storage->disk),
        blobs(env, storage->shelf),
        node(log::make_node(env, store, roster,
                            [this](std::unique_ptr<Link> link, const Message& first) {
                              blobs.adopt(std::move(link), first);
                            })) {}

  std::shared_ptr<Storage> storage;
  MemoryStore store;
  blobs::Server blobs;
  std::unique_ptr<Role> node;
};

LogNodes::LogNodes(World& world, size_t count, std::vector<Address> archivers) : world_(world) {
  roster_.archivers = std::move(archivers);
  for (uint32_t node = 0; node < count; ++node) roster_.logs.push_back(process_name("log", node));
  for (const Address& address : roster_.logs) {
    const auto storage = storage_.emplace_back(std::make_shared<Storage>());
    world.add(address, [storage, roster = roster_](Env& env) {
      return std::make_shared<Process>(env, storage, roster);
    });
  }
}

Report LogNodes::report(size_t node) {
  return world_.find<Process>(address(node))->node->report();
}

void LogNodes::replace_disk(size_t node, Disk::Contents contents) {
  world_.kill(address(node), true);
  disk(node).contents = std::move(contents);
  shelf(node).blobs.clear();
}

}  // namespace halvard::sim
