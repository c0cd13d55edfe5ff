#include "storage/archive/shared_records.hpp"

#include <algorithm>

#include "storage/log/record_reader.hpp"

namespace halvard::archive {

/// Those that wait for the same record.
struct SharedRecords::Party {
  Offset next;
  std::vector<Member*> members;
  std::unique_ptr<log::Reader> reader;
};

class SharedRecords::Member final : public log::Reader {
 public:
  Member(SharedRecords& all, std::string name, Events own)
      : stream(std::move(name)), events(std::make_shared<Events>(std::move(own))), all_(all) {}
  ~Member() override { all_.leave(*this); }
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;

  // It leaves, so that it holds no other back.
  void set_paused(bool paused) override {
    if (paused && party) {
      paused_at_ = party->next;
      all_.leave(*this);
    } else if (!paused && !party) {
      all_.join(*this, paused_at_);
    }
  }
  void set_lazy(bool /*lazy*/) override {}

  std::string stream;
  std::shared_ptr<const Events> events;
  /// Null while it is paused.
  std::shared_ptr<Party> party;

 private:
  SharedRecords& all_;
  Offset paused_at_;
};

std::unique_ptr<log::Reader> SharedRecords::read(const std::string& stream, Offset from,
                                                 Events events) {
  auto member = std::make_unique<Member>(*this, stream, std::move(events));
  join(*member, from);
  return member;
}

std::shared_ptr<SharedRecords::Party> SharedRecords::find(const std::string& stream, Offset next,
                                                          const Party* other_than) {
  for (const std::shared_ptr<Party>& party : parties_[stream]) {
    if (party->next == next && party.get() != other_than) return party;
  }
  return nullptr;
}

void SharedRecords::join(Member& member, Offset next) {
  member.party = find(member.stream, next, nullptr);
  if (!member.party) {
    member.party = parties_[member.stream].emplace_back(std::make_shared<Party>(Party{next}));
    const std::weak_ptr party = member.party;
    const auto on_gap = [party](const log::Gap& gap) {
      tell(*party.lock(), [gap](const Events& events) { events.on_gap(gap); });
    };
    member.party->reader = read_records(
        log_,
        {.stream = member.stream, .from = next, .lazy = true, .background = true, .on_gap = on_gap},
        [this, party](Offset offset, const Record& record, const auto& /*parts*/) {
          deliver(party.lock(), offset, record);
        });
  }
  member.party->members.push_back(&member);
}

void SharedRecords::leave(Member& member) {
  const std::shared_ptr<Party> party = std::exchange(member.party, nullptr);
  if (!party) return;
  std::erase(party->members, &member);
  if (party->members.empty()) std::erase(parties_[member.stream], party);
}

void SharedRecords::tell(const Party& party, const std::function<void(const Events&)>& news) {
  std::vector<std::weak_ptr<const Events>> all;
  all.reserve(party.members.size());
  for (const Member* member : party.members) all.push_back(member->events);
  for (const auto& one : all) {
    if (const auto events = one.lock()) news(*events);
  }
}

void SharedRecords::deliver(const std::shared_ptr<Party>& party, Offset offset,
                            const Record& record) {
  party->next = offset + 1;
  tell(*party, [&](const Events& events) { events.on_record(offset, record); });
  if (party->members.empty()) return;
  const auto other = find(party->members.front()->stream, party->next, party.get());
  if (!other) return;
  for (Member* member : std::vector(party->members)) {
    leave(*member);
    member->party = other;
    other->members.push_back(member);
  }
}

}  // namespace halvard::archive
