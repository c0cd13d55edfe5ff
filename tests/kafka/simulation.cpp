#include "kafka/simulation.hpp"

#include <gtest/gtest.h>

#include "adapters/kafka/batches.hpp"
#include "adapters/kafka/repetition.hpp"
#include "compute/events/blocks.hpp"

namespace halvard::kafka {
namespace {

Instant instant_of(int64_t now_ns) {
  return Instant(Duration(now_ns));
}

Record record_at(const std::vector<SimulatedPartition>& kafka, size_t partition, int64_t offset) {
  const auto& [written_ns, value] = kafka[partition].messages[offset];
  return {{partition, offset}, written_ns, value.span()};
}

}  // namespace

void SavedSource::save(const Batch& batch) {
  EXPECT_EQ(check_size(batch), std::nullopt);
  for (const PulseRange& range : batch.lost) {
    EXPECT_GE(range.begin, standing.closed);
    add_range(lost, range);
  }
  for (const PulseInfo& info : batch.pulses) EXPECT_TRUE(pulses.emplace(info.pulse, info).second);
  std::vector<uint32_t> pixels;
  std::vector<int32_t> tofs_ns;
  EXPECT_TRUE(events::unpack(batch.blocks.span(), pixels, tofs_ns));
  if (!tofs_ns.empty()) {
    const bool is_late = batch.unplaced || batch.pulse < standing.closed;
    EXPECT_EQ(batch.late, is_late);
    (is_late ? late : events[batch.pulse]).insert(tofs_ns.begin(), tofs_ns.end());
  }
  if (!batch.omission.empty()) omissions.push_back(batch.omission);
  if (batch.presumed) add_range(presumed, {standing.closed, batch.closed});
  standing.closed = std::max(standing.closed, batch.closed);
  closed_ns = std::max(closed_ns, batch.closed_ns);
  if (batch.cursor) standing.cursor = *batch.cursor;
  if (events.size() <= kMaxOpenPulses || tofs_ns.empty()) return;
  EXPECT_LE(std::distance(events.lower_bound(standing.closed), events.end()), kMaxOpenPulses);
}

SimulatedBridge::Life::Life(const Instrument& instrument, const Config& config, Resumed from,
                            Instant now)
    : resumed(std::move(from)),
      assembler(instrument, config, resumed.cursor.checkpoint),
      pacer(instrument, config, resumed.cursor.checkpoint, now, now) {}

SimulatedBridge::SimulatedBridge(Instrument instrument, Config config,
                                 const std::vector<SimulatedPartition>& kafka)
    : instrument_(std::move(instrument)), config_(std::move(config)), kafka_(kafka) {
  config_.from_beginning = true;
  for (const SourceSpec& source : instrument_.sources) saved_[source.name];
}

void SimulatedBridge::step(int64_t now_ns) try {
  while (!life_) {
    if (!recover(now_ns)) life_.reset();
  }
  auto& [resumed, assembler, pacer] = *life_;
  const Instant now = instant_of(now_ns);
  std::vector<int64_t> ends;
  for (const SimulatedPartition& one : kafka_)
    ends.push_back(std::min(std::ssize(one.messages), one.hidden_from));
  pacer.set_ends(ends);
  resumed.cursor.checkpoint = assembler.checkpoint();
  const std::vector<int64_t> before = pacer.positions();
  const bool is_crowded = assembler.held_bytes() > crowded_bytes;
  while (const auto partition = pacer.next_to_read(now, is_crowded)) {
    const int64_t offset = pacer.positions()[*partition];
    take(*partition, offset, now_ns);
    pacer.advance(*partition, offset + 1);
    if (assembler.is_step_full()) break;
  }
  Step step = pacer.step(now, now_ns);
  assembler.complete(step);
  const Yield yield = assembler.close(step);
  if (step.ends != before || !yield.empty()) {
    begin(std::move(step), yield);
  } else if (yield.passed_ns > saved_.at("timing").closed_ns) {
    save(assembler.checkpoint(), yield.passed_ns);
  }
  Reckoning reckoning = pacer.reckon(now, now_ns, assembler.held_bytes() > crowded_bytes);
  reckoning.is_full = assembler.held_bytes() > 2 * crowded_bytes;
  reckoning.closed_sources = std::exchange(closed_sources, {});
  const Review review = assembler.review(reckoning);
  pacer.allow(review, now, now_ns);
  for (const Incident& incident : review.incidents) told_.insert(incident.kind);
  if (!review.incidents.empty()) save(assembler.checkpoint());
} catch (const Crash&) {
  crash();
}

void SimulatedBridge::note_cut(size_t partition, int64_t now_ns) try {
  if (!life_ || life_->pacer.positions()[partition] <= std::ssize(kafka_[partition].messages))
    return;
  Assembler& assembler = life_->assembler;
  life_->resumed.cursor.checkpoint = assembler.checkpoint();
  const Step step{
      life_->pacer.positions(), now_ns, assembler.held_until(partition, now_ns), {0, 0}};
  begin(step, assembler.close(step));
  save(assembler.checkpoint());
  was_reading_ = true;
  crash();
} catch (const Crash&) {
  crash();
}

bool SimulatedBridge::recover(int64_t now_ns) {
  const Cursor saved = read_cursor(instrument_, saved_.at("timing").standing.cursor);
  std::vector<Extent> extents;
  for (const SimulatedPartition& one : kafka_) {
    const size_t index = extents.size();
    Extent& extent = extents.emplace_back(Extent{one.partition, 0, std::ssize(one.messages)});
    if (saved.checkpoint.places.empty()) continue;
    const LastMessage last = saved.checkpoint.places[index].last;
    extent.differs = last.offset >= 0 && last.offset < extent.end &&
                     record_at(kafka_, index, last.offset).digest() != last.checksum;
  }
  const Pulse first_free = std::max(saved_.at("timing").standing.closed, Pulse{1});
  life_.emplace(instrument_, config_,
                resume(instrument_, config_, extents,
                       {saved, first_free, true, now_ns, std::exchange(was_reading_, false)}),
                instant_of(now_ns));
  const auto& [cursor, losses, other_settings] = life_->resumed;
  for (size_t index = 0; index < kafka_.size(); ++index) {
    const Place& place = cursor.checkpoint.places[index];
    const int64_t end = cursor.step ? cursor.step->ends[index] : place.next;
    const bool is_lost = std::ranges::count(losses, index, &Loss::place) > 0;
    for (int64_t offset = place.first_to_read(); !is_lost && offset < end; ++offset)
      take(index, offset, now_ns);
    life_->pacer.advance(index, end);
  }
  if (cursor.step && !finish_step()) return false;
  save(life_->assembler.checkpoint());
  for (const SourceSpec& spec : instrument_.sources) {
    const Pulse closed = saved_.at(spec.name).standing.closed;
    const Pulse open = life_->assembler.progress().open_of(spec);
    if (spec.has_events() && closed < open && open > Pulse{1})
      send(spec.name, {.closed = open, .lost = {{closed, open}}});
  }
  return true;
}

bool SimulatedBridge::finish_step() {
  auto& [resumed, assembler, pacer] = *life_;
  const Step step = resumed.cursor.step.value();
  Yield yield = assembler.close(step);
  const bool repeated =
      is_repeated(config_, resumed, result_of(instrument_, config_, yield, assembler.progress()));
  EXPECT_TRUE(repeated || !resumed.losses.empty()) << "a step follows from its cursor";
  Checkpoint after = assembler.checkpoint();
  if (!repeated) give_up_step(step, saved_.at("timing").standing.closed, yield, after.progress);
  deliver(yield, repeated);
  if (resumed.losses.empty()) return true;
  for (const Loss& loss : resumed.losses) note_loss(instrument_, config_, loss, after);
  save(std::move(after));
  return false;
}

void SimulatedBridge::take(size_t partition, int64_t offset, int64_t now_ns) {
  auto& [resumed, assembler, pacer] = *life_;
  const Record record = record_at(kafka_, partition, offset);
  const bool is_held = offset < resumed.cursor.checkpoint.places[partition].next;
  const auto time_ns = is_held ? assembler.restore(record) : assembler.take(record);
  if (time_ns) pacer.note(partition, *time_ns, record.written_ns, instant_of(now_ns), now_ns);
}

void SimulatedBridge::begin(Step step, const Yield& yield) {
  Cursor& cursor = life_->resumed.cursor;
  step.result = result_of(instrument_, config_, yield, life_->assembler.progress());
  step.id = checksum(encode(step).span()) | 1U;
  cursor.step = std::move(step);
  for (const Incident& incident : yield.incidents) told_.insert(incident.kind);
  send("timing", {.cursor = encode(cursor)});
  deliver(yield, true);
}

void SimulatedBridge::deliver(const Yield& yield, bool has_events) {
  for (const Batch& batch :
       timing_batches(yield, saved_.at("timing").standing.closed, Pulse::max()))
    send("timing", batch);
  for (const RunOrder& order : yield.orders) {
    if (std::ranges::count(orders, order.command.id, &Command::id) == 0)
      orders.push_back(order.command);
  }
  const Step& step = life_->resumed.cursor.step.value();
  for (SourceIndex index = 1; index < instrument_.sources.size(); ++index) {
    const SourceSpec& spec = instrument_.sources[index];
    if (spec.has_events() && !has_events) continue;
    const Standing standing = saved_.at(spec.name).standing;
    for (const Batch& batch : batches_for(instrument_, index, standing, step, yield))
      send(spec.name, batch);
  }
}

void SimulatedBridge::save(Checkpoint checkpoint, int64_t passed_ns) {
  Cursor& cursor = life_->resumed.cursor;
  cursor.checkpoint = std::move(checkpoint);
  cursor.step.reset();
  send("timing", {.cursor = encode(cursor), .closed_ns = passed_ns});
}

void SimulatedBridge::send(const std::string& source, const Batch& batch) {
  if (crashes()) throw Crash{};
  if (batch.cursor) largest_cursor = std::max(largest_cursor, batch.cursor->size());
  saved_.at(source).save(batch);
}

}  // namespace halvard::kafka
