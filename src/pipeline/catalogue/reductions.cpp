#include "pipeline/catalogue/reductions.hpp"

#include "base/error.hpp"
#include "model/instrument/axis_unit.hpp"

namespace halvard::catalogue {
namespace {

Reduction* pending_in(Record& record, HistogramId id) {
  const auto found = std::ranges::find_if(record.reductions, [id](const Reduction& one) {
    return one.spec.id == id && one.is_pending();
  });
  return found == record.reductions.end() ? nullptr : &*found;
}

template <class Goes>
bool drop_if(Record& record, Goes goes) {
  auto& past = record.past_reductions;
  for (const Reduction& one : record.reductions) {
    if (goes(one)) past.emplace_back(one.command, one.spec.id);
    if (past.size() > kMaxPastReductions) past.erase(past.begin());
  }
  return std::erase_if(record.reductions, goes) > 0;
}

}  // namespace

std::optional<HistogramId> made_by(const Record& record, uint64_t command) {
  for (const Reduction& one : record.reductions) {
    if (one.command == command) return one.spec.id;
  }
  for (const auto& [past, id] : record.past_reductions) {
    if (past == command) return id;
  }
  return std::nullopt;
}

bool order(Record& record, Reduction reduction, HistogramId replaces, Offset at) {
  if (made_by(record, reduction.command)) return false;
  Record changed = record;
  std::vector<Reduction>& all = changed.reductions;
  if (record.notes.contains(kDeletedNote)) throw Error("its raw events have been deleted");
  const std::string name = reduction.spec.name;
  HistogramId present = 0;
  for (const Reduction& one : all) {
    if (one.spec.name == name && one.failure.empty()) present = one.spec.id;
  }
  if (present != replaces && replaces == 0)
    throw Error("it has a reduction '{}' already; give another name, or replace that one", name);
  if (present != replaces) throw Error("its reduction '{}' has been changed meanwhile", name);
  drop_if(changed, [&, full = all.size() >= kMaxReductions](const Reduction& one) {
    return one.spec.name == name ? !one.result_at : full && !one.failure.empty();
  });
  if (all.size() >= kMaxReductions && replaces == 0)
    throw Error("it has {} reductions already; remove one", kMaxReductions);
  reduction.order_at = at;
  reduction.spec.id = Reduction::kIdBit | static_cast<HistogramId>(at.value);
  all.push_back(std::move(reduction));
  record = std::move(changed);
  return true;
}

bool note_progress(Record& record, HistogramId id, uint64_t events) {
  Reduction* const reduction = pending_in(record, id);
  if (reduction == nullptr || events <= reduction->events) return false;
  reduction->events = events;
  return true;
}

bool conclude(Record& record, HistogramId id, uint64_t events, const std::string& failure,
              Offset at, const std::string& axis_unit) {
  Reduction* const reduction = pending_in(record, id);
  if (reduction == nullptr) return false;
  reduction->events = events;
  reduction->failure = failure;
  if (!failure.empty()) return true;
  reduction->result_at = at;
  fill_axis_unit(reduction->spec, axis_unit);
  drop_if(record, [id, name = reduction->spec.name](const Reduction& one) {
    return one.spec.name == name && one.spec.id != id;
  });
  return true;
}

bool remove_reduction(Record& record, HistogramId id) {
  return drop_if(record, [id](const auto& one) { return one.spec.id == id; }) > 0;
}

}  // namespace halvard::catalogue
