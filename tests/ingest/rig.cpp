#include "ingest/rig.hpp"

#include "base/error.hpp"
#include "model/instrument/joining.hpp"
#include "model/instrument/load.hpp"
#include "pipeline/ingest/orders/command_client.hpp"

namespace halvard::sim {

Instrument ingest_instrument(uint32_t ingests) {
  Instrument instrument = parse_instrument(R"(
    [[instrument]]
    name = "test"
    pulse_hz = 60
    bank = [
      { name = "left", width = 16, height = 16, first_id = 0 },
      { name = "right", width = 16, height = 16, first_id = 1000 },
    ]
    monitor = [{ name = "monitor" }]
    sensor = [{ name = "temperature", unit = "K", source = "sensors" }]
    histogram = [{ name = "image" }]
  )");
  instrument.barrier_pulses = 60;
  instrument.processes.ingests = ingests;
  return instrument;
}

Batch tagged_batch(uint64_t pulse, uint32_t tag, size_t count, uint64_t closed) {
  Batch batch = event_batch({pulse}, std::vector(count, tag), std::vector<int32_t>(count, 5));
  batch.closed = {closed};
  return batch;
}

Life::Life(Env& env, const Instrument& instrument, SourceOptions options) {
  if (options.ingests.empty()) options.ingests = ingest_addresses(instrument);
  core = make_source_core(env, std::move(options),
                          {[this](const Standing& given) { standing = given; },
                           [this](const Outcome& outcome) { outcomes.push_back(outcome); },
                           [this](const std::string& reason) { failure = reason; }});
}

IngestRig::IngestRig(uint64_t seed, uint32_t ingest_count,
                     const std::function<void(Instrument&)>& adjust,
                     const Surroundings& surroundings)
    : world(seed),
      logs(world, 3, surroundings.archivers),
      instrument([&] {
        Instrument made = ingest_instrument(ingest_count);
        if (adjust) adjust(made);
        return made;
      }()),
      ingests(ingest_addresses(instrument)),
      observer_(world.add_client("observer")),
      log_(log::make_client(observer_, logs.roster())),
      commands_(make_command_client(observer_, ingests)),
      streams_(instrument.sources.size()) {
  for (const Address& address : ingests) {
    if (surroundings.ingest_host != nullptr) world.place(address, *surroundings.ingest_host);
    world.add(address, [this](Env& env) -> std::shared_ptr<void> {
      return std::shared_ptr<Role>(make_ingest(env, remade.value_or(instrument), logs.roster()));
    });
  }
  for (SourceIndex source = 0; source < streams_.size(); ++source) {
    readers_.push_back(log_->read({instrument.stream_of(source), Offset{}, {.whole = true}},
                                  [this, source](const log::Delivery& entry) {
                                    streams_[source].push_back({decode<Record>(entry.head).value(),
                                                                Bytes::join(entry.parts),
                                                                world.now()});
                                  }));
  }
  world.run_for(200ms);
}

Life& IngestRig::connect(const std::string& name, SourceOptions options) {
  options.name = name;
  Env& env = world.add_client(fmt::format("{}-{}", name, lives_.size()));
  Life& life = *lives_.emplace_back(std::make_unique<Life>(env, instrument, std::move(options)));
  if (!world.run_until([&] { return life.standing || life.failure; }, 10s)) {
    throw Error("{} did not join: {}", name, life.core->trouble());
  }
  return life;
}

Outcome IngestRig::send(Life& life, Batch batch) {
  const uint64_t number = life.core->send(std::move(batch));
  if (!world.run_until([&] { return life.outcomes.size() >= number; }, 100s)) {
    throw Error("batch {} has no outcome: {}", number, life.core->trouble());
  }
  // For the readers to catch up.
  world.run_for(5ms);
  return life.outcomes[number - 1];
}

CommandReply IngestRig::command(Command command) {
  std::optional<CommandReply> answer;
  const Pending pending =
      commands_->send(std::move(command), [&](CommandReply reply) { answer = std::move(reply); });
  if (!world.run_until([&] { return answer.has_value(); }, 20s)) throw Error("no reply");
  world.run_for(5ms);
  return *answer;
}

void IngestRig::play(Life& timing, uint64_t begin, uint64_t end) {
  for (uint64_t pulse = begin; pulse < end; ++pulse) {
    timing.core->send({.pulses = {{{pulse}, observer_.wall_ns(), 0.1}},
                       .closed = {pulse + 1},
                       .jump = pulse == begin});
    world.run_for(16667us);
  }
}

void IngestRig::play_ended_pulses() {
  world.set_clocks("timing-0", {.name = 2});
  world.set_clocks("observer", {.name = 2, .wall_error = -16667us});
}

const std::vector<Seen>& IngestRig::stream(const std::string& source) const {
  return streams_[instrument.find_source(source).value()];
}

std::vector<Window> IngestRig::windows() const {
  std::vector<Window> all;
  for (const Seen& seen : streams_[kTimingSource]) {
    all.insert(all.end(), seen.record.windows.begin(), seen.record.windows.end());
  }
  return all;
}

Address IngestRig::serving(const std::string& source) {
  for (const Address& address : ingests) {
    const Role* role = world.find<Role>(address);
    if (role != nullptr &&
        role->report().parts[instrument.find_source(source).value()].state == "connected") {
      return address;
    }
  }
  throw Error("{} is not connected", source);
}

double IngestRig::metric(const std::string& source, const std::string& name) {
  double sum = 0;
  for (const Address& address : ingests) {
    sum += world.find<Role>(address)->report().parts[*instrument.find_source(source)].metrics[name];
  }
  return sum;
}

}  // namespace halvard::sim
