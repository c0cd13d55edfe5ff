#include "pipeline/ingest/stream/command_errand.hpp"

#include <utility>

namespace halvard::ingest {
namespace {

bool may_edit_sensors(const Command& command) {
  const auto is_sensor = [](const auto& part) { return part.first.starts_with("sensor/"); };
  return command.kind == Command::Kind::kSetDescription && !command.wants_ticket &&
         (command.from_file || std::ranges::any_of(command.parts, is_sensor));
}

}  // namespace

CommandErrand::CommandErrand(WriterFinder& writer_finder, const Instrument& instrument,
                             WriterTask order, std::function<void(CommandReply)> done)
    : writer_finder_(writer_finder),
      instrument_(instrument),
      done_(std::move(done)),
      edits_sensors_(may_edit_sensors(order.command)),
      command_(writer_finder, std::move(order),
               [this](const CommandReply& reply) { announce(reply); }) {}

void CommandErrand::announce(const CommandReply& reply) {
  for (SourceIndex source = 0; source < instrument_.sources.size(); ++source) {
    if (!edits_sensors_ || !reply.error.empty()) break;
    if (instrument_.sources[source].kind != SourceKind::kSensors) continue;
    announcing_[source] = std::make_unique<WriterFinder::Errand>(
        writer_finder_, WriterTask{.stream = source, .described = reply.settings_at},
        [this, source, reply](const CommandReply& /*recorded*/) {
          const auto over = announcing_.extract(source);
          if (announcing_.empty()) std::exchange(done_, {})(reply);
        });
  }
  if (announcing_.empty()) std::exchange(done_, {})(reply);
}

}  // namespace halvard::ingest
