#include "log/log_nodes.hpp"

#include "model/instrument/names.hpp"
#include "runtime/new_links.hpp"
#include "storage/blobs/server.hpp"
#include "storage/log/continuity.hpp"
#include "storage/log/node.hpp"
#include "storage/pieces/server.hpp"
#include "storage/store/no_disk.hpp"

namespace halvard::sim {

struct LogNodes::Process {
  Process(Env& own, std::shared_ptr<Storage> kept, log::Roster known)
      : env(own), storage(std::move(kept)), roster(std::move(known)) {
    storage->objection.clear();
    if (!storage->checked) {
      start(std::make_unique<MemoryStore>(env, storage->disk));
      return;
    }
    inquirers.emplace(env, [this](std::unique_ptr<Link> link, const Message& first) {
      if (first.type != log::Inquiry::kType || !check->refounding()) return;
      link->on_message = [](const Message& /*more*/) {};
      link->on_close = [](const std::string& /*reason*/) {};
      answered.emplace_back(std::move(link))->send(check->testimony());
    });
    check.emplace(env, roster.logs, storage->disk.contents.notes, [this](log::Continuity history) {
      storage->objection = history.contradiction;
      if (!history.contradiction.empty()) return start(std::make_unique<store::NoDisk>(env));
      storage->disk.contents.notes = std::move(history.notes);
      start(std::make_unique<MemoryStore>(env, storage->disk));
    });
  }

  void start(std::unique_ptr<store::Store> opened) {
    store = std::move(opened);
    blobs.emplace(env, storage->blob_store);
    pieces.emplace(env, *store, roster);
    node = log::make_node(env, *store, roster,
                          [this](std::unique_ptr<Link> link, const Message& first) {
                            if (pieces::is_piece_message(first.type))
                              return pieces->adopt(std::move(link), first);
                            blobs->adopt(std::move(link), first);
                          });
  }

  Env& env;
  std::shared_ptr<Storage> storage;
  log::Roster roster;
  std::optional<log::ContinuityCheck> check;
  std::optional<NewLinks> inquirers;
  std::vector<std::unique_ptr<Link>> answered;
  std::unique_ptr<store::Store> store;
  std::optional<blobs::Server> blobs;
  std::optional<pieces::Server> pieces;
  std::unique_ptr<Role> node;
};

LogNodes::LogNodes(World& world, size_t count, std::vector<Address> archivers,
                   const std::function<void(log::Roster&)>& plan)
    : world_(world) {
  roster_.archivers = std::move(archivers);
  for (uint32_t node = 0; node < count; ++node) roster_.logs.push_back(process_name("log", node));
  if (plan) plan(roster_);
  for (const Address& address : roster_.logs) {
    const auto storage = storage_.emplace_back(std::make_shared<Storage>());
    world.add(address, [storage, roster = roster_](Env& env) {
      return std::make_shared<Process>(env, storage, roster);
    });
  }
}

Report LogNodes::report(size_t node) {
  const Process& process = *world_.find<Process>(address(node));
  if (!process.node) return {};
  Report report = process.node->report();
  process.pieces->add_to(report);
  return report;
}

void LogNodes::check_disks() {
  for (const auto& storage : storage_) storage->checked = true;
}

void LogNodes::replace_disk(size_t node, Disk::Contents contents) {
  world_.kill(address(node), true);
  disk(node).contents = std::move(contents);
  blob_store(node).blobs.clear();
  storage_[node]->objection.clear();
}

}  // namespace halvard::sim
