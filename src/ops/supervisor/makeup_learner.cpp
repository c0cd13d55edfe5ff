#include "ops/supervisor/makeup_learner.hpp"

#include <algorithm>
#include <fstream>

namespace halvard::cluster {
namespace {

std::filesystem::path note_of(const Cluster& cluster, const std::string& instrument) {
  return cluster.run_directory() / (instrument + ".outgrown");
}

}  // namespace

void note_outgrown(const Cluster& cluster, const std::string& instrument) {
  const std::ofstream empty(note_of(cluster, instrument));
}

const Instrument* MakeupLearner::find(const std::string& instrument) const {
  const std::vector<Instrument>& all = cluster_.facility.instruments;
  const auto found = std::ranges::find(all, instrument, &Instrument::name);
  return found == all.end() ? nullptr : &*found;
}

void MakeupLearner::ask(const std::string& instrument) {
  if (find(instrument) == nullptr) return;
  questions_.erase(instrument);
  Question& question = questions_[instrument];
  question.client = make_command_client(env_, cluster_.facility.addresses("ingest", instrument));
  send(instrument, question);
}

void MakeupLearner::send(const std::string& instrument, Question& question) {
  const auto take = [this, instrument, &question](const CommandReply& reply) {
    const Instrument* own = find(instrument);
    if (reply.in_doubt && own != nullptr) return send(instrument, question);
    question.answered = true;
    if (own != nullptr && reply.revision && !knows_makeups(*own, reply.revision->parts))
      keep_(instrument, makeups_in(reply.revision->parts));
  };
  question.step = question.client->send(
      {.kind = Command::Kind::kSetDescription, .wants_ticket = true, .from_file = true}, take);
}

void MakeupLearner::compare(const std::map<std::string, uint32_t>& others) {
  for (const auto& [instrument, makeup] : others) {
    const Instrument* own = find(instrument);
    const bool is_asking = questions_.contains(instrument) && !questions_.at(instrument).answered;
    if (own != nullptr && own->makeup < makeup && !is_asking) ask(instrument);
  }
}

void MakeupLearner::take_notes() {
  std::map<std::string, uint32_t> noted;
  for (const Instrument& instrument : cluster_.facility.instruments) {
    std::error_code absent;
    if (std::filesystem::remove(note_of(cluster_, instrument.name), absent))
      noted[instrument.name] = instrument.makeup + 1;
  }
  compare(noted);
}

size_t MakeupLearner::left() const {
  return std::ranges::count_if(questions_, [](const auto& one) { return !one.second.answered; });
}

}  // namespace halvard::cluster
