#include "ops/supervisor/edit_sender.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "pipeline/ingest/command_client.hpp"

namespace halvard::cluster {

void EditSender::send(const Cluster& cluster, std::vector<Edit> edits, std::optional<Pulse> at) {
  data_ = cluster.data;
  sendings_.clear();
  for (Edit& edit : edits) {
    Command command{.kind = Command::Kind::kSetDescription,
                    .id = env_.random() | 1,
                    .by = "reload",
                    .at = at,
                    .parts = std::move(edit.unlike_first),
                    .from_file = true};
    auto client = make_command_client(env_, cluster.facility.addresses("ingest", edit.instrument));
    attempt(
        sendings_.emplace_back(Sending{std::move(edit), std::move(command), std::move(client)}));
  }
}

void EditSender::attempt(Sending& sending) {
  sending.answer = sending.client->send(sending.command, [this, &sending](CommandReply reply) {
    if (reply.in_doubt) {
      spdlog::info("the description of {} waits: {}", sending.edit.instrument, reply.error);
      return attempt(sending);
    }
    try {
      if (reply.error.empty()) note_applied(data_, sending.edit.instrument, sending.edit.filed);
    } catch (const Error& error) {
      // The next start sends it again, which changes nothing.
      spdlog::warn("{}", error.what());
    }
    sending.command.parts.clear();
    sending.reply = std::move(reply);
  });
}

size_t EditSender::left() const {
  return std::ranges::count_if(sendings_, [](const Sending& one) { return !one.reply; });
}

void EditSender::add_to(Report& report) const {
  Report part{.name = kReportName, .state = ""};
  for (const Sending& sending : sendings_) {
    const std::string& name = sending.edit.instrument;
    if (!sending.reply) continue;
    if (sending.reply->error.empty()) {
      part.state +=
          fmt::format("{}: the file's description holds from pulse {}\n", name, sending.reply->at);
    } else {
      report.problems.push_back(fmt::format("The file's description of {} is not in force: {}.",
                                            name, sending.reply->error));
    }
  }
  if (!part.state.empty()) report.parts.push_back(std::move(part));
}

}  // namespace halvard::cluster
