#include "transport/output_bio.h"

namespace farpipe {
namespace {

BIO_METHOD* CreateMethod() {
  BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "output");
  FARPIPE_CHECK(method != nullptr);
  BIO_meth_set_write(method, [](BIO* bio, const char* data, int size_bytes) {
    Bytes& output = *static_cast<Bytes*>(BIO_get_data(bio));
    const ByteSpan bytes = AsBytes(std::string_view(data, size_bytes));
    output.insert(output.end(), bytes.begin(), bytes.end());
    return size_bytes;
  });
  BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, auto /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1L : 0L;
  });
  return method;
}

}  // namespace

BIO* CreateOutputBio(Bytes& output) {
  static const BIO_METHOD* const method = CreateMethod();
  BIO* const bio = BIO_new(method);
  FARPIPE_CHECK(bio != nullptr);
  BIO_set_data(bio, &output);
  BIO_set_init(bio, 1);
  return bio;
}

}  // namespace farpipe
