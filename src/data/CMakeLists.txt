find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_path(UTF8CPP_INCLUDE_DIRECTORY utf8.h PATH_SUFFIXES utf8cpp REQUIRED)
find_path(PROTOZERO_INCLUDE_DIRECTORY protozero/pbf_reader.hpp REQUIRED)
farpipe_add_library(data farpipe_kernels farpipe_objects)
target_link_libraries(farpipe_data PRIVATE nlohmann_json::nlohmann_json OpenSSL::Crypto
                                           ${ZLIB_LIBRARY} ${ZSTD_LIBRARY})
target_include_directories(farpipe_data SYSTEM PRIVATE ${UTF8CPP_INCLUDE_DIRECTORY})

# The program carries the Python client, and an export's tokenizer class.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS python_client.py chat_template.py
                                                               tokenization.py)
file(READ python_client.py PYTHON_CLIENT_SOURCE)
file(READ chat_template.py CHAT_TEMPLATE_SOURCE)
configure_file(python_client_source.h.in python_client_source.h @ONLY)
file(READ tokenization.py TOKENIZATION_SOURCE)
configure_file(tokenization_source.h.in tokenization_source.h @ONLY)
target_include_directories(farpipe_data PRIVATE ${PROJECT_BINARY_DIR}/src)

# See tokenizer_module.h.
add_library(farpipe_tokenizer MODULE sentencepiece/sentencepiece_tokenizer.cc)
target_include_directories(farpipe_tokenizer PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(farpipe_tokenizer PRIVATE fmt::fmt-header-only sentencepiece
                                                sentencepiece_train)
set_target_properties(farpipe_tokenizer PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
                                                   CXX_VISIBILITY_PRESET hidden)
set_property(SOURCE tokenizer.cc sentencepiece/sentencepiece_tokenizer.cc PROPERTY COMPILE_DEFINITIONS
             FARPIPE_TOKENIZER_SYMBOL="farpipe_tokenizer_${PROJECT_VERSION}")
add_dependencies(farpipe_data farpipe_tokenizer)
