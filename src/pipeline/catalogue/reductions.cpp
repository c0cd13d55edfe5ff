#include "pipeline/catalogue/reductions.hpp"

#include "base/error.hpp"

namespace halvard::catalogue {
namespace {

Reduction* pending_in(Record& record, HistogramId id) {
  const auto found = std::ranges::find_if(record.reductions, [id](const Reduction& one) {
    return one.spec.id == id && one.is_pending();
  });
  return found == record.reductions.end() ? nullptr : &*found;
}

}  // namespace

bool order(Record& record, Reduction reduction, HistogramId replaces, Offset at) {
  std::vector<Reduction> all = record.reductions;
  if (std::ranges::count(all, reduction.command, &Reduction::command) > 0) return false;
  if (record.notes.contains(kDeletedNote)) throw Error("its raw events have been deleted");
  const std::string name = reduction.spec.name;
  HistogramId present = 0;
  for (const Reduction& one : all) {
    if (one.spec.name == name && one.failure.empty()) present = one.spec.id;
  }
  if (present != replaces && replaces == 0)
    throw Error("it has a reduction '{}' already; give another name, or replace that one", name);
  if (present != replaces) throw Error("its reduction '{}' has been changed meanwhile", name);
  std::erase_if(all, [&, full = all.size() >= kMaxReductions](const Reduction& one) {
    return one.spec.name == name ? !one.result_at : full && !one.failure.empty();
  });
  if (all.size() >= kMaxReductions && replaces == 0)
    throw Error("it has {} reductions already; remove one", kMaxReductions);
  reduction.order_at = at;
  reduction.spec.id = Reduction::kIdBit | static_cast<HistogramId>(at.value);
  all.push_back(std::move(reduction));
  record.reductions = std::move(all);
  return true;
}

bool note_progress(Record& record, HistogramId id, uint64_t events) {
  Reduction* const reduction = pending_in(record, id);
  if (reduction == nullptr || events <= reduction->events) return false;
  reduction->events = events;
  return true;
}

bool conclude(Record& record, HistogramId id, uint64_t events, const std::string& failure,
              Offset at) {
  Reduction* const reduction = pending_in(record, id);
  if (reduction == nullptr) return false;
  reduction->events = events;
  reduction->failure = failure;
  if (!failure.empty()) return true;
  reduction->result_at = at;
  std::erase_if(record.reductions, [id, name = reduction->spec.name](const Reduction& one) {
    return one.spec.name == name && one.spec.id != id;
  });
  return true;
}

bool remove_reduction(Record& record, HistogramId id) {
  return std::erase_if(record.reductions, [id](const auto& one) { return one.spec.id == id; }) > 0;
}

}  // namespace halvard::catalogue
