// A TRUNCATE or DROP overwrites the descriptors that a restore to an earlier time needs, so a keyspace with a history
// saves them there first (docs/formats/archive.md).
#pragma once

#include "catalog/descriptor_update.h"
#include "catalog/removal_notice.pb.h"

namespace tidemark::catalog {

// Applies `editor`, the last step of a decided removal. If that changes a descriptor of a keyspace with a history, its
// notice is stored first. `Descriptor` is that of a table or keyspace.
template <typename Descriptor>
void finish_removal(Context& context, const RegisterKey& key, const DescriptorEditor<Descriptor>& editor,
                    StatusCallback on_done, const RemovalNotice& stored_notice = {});

}  // namespace tidemark::catalog
