file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_main.cc$")
add_library(simulation STATIC ${sources})
set_property(SOURCE fenmark_scenario.cc PROPERTY COMPILE_DEFINITIONS
             FARPIPE_CONFIG_DIRECTORY="${PROJECT_SOURCE_DIR}/configs")
target_link_libraries(simulation PUBLIC farpipe_simulation farpipe_audit farpipe_trainer test_support)

# sum_defects.cc takes the place of AddSumBlock and EncodeSumBlock, so the product needs no hook.
set(add_symbol _ZN7farpipe11AddSumBlockERKNS_9SumLayoutEmSt4spanIKhLm18446744073709551615EES3_IlLm18446744073709551615EE)
set(encode_symbol _ZN7farpipe14EncodeSumBlockERKNS_9SumLayoutEmSt4spanIKlLm18446744073709551615EEb)
set_property(SOURCE sum_defects.cc PROPERTY COMPILE_DEFINITIONS FARPIPE_ADD_SYMBOL="${add_symbol}"
                                                                FARPIPE_ENCODE_SYMBOL="${encode_symbol}")
target_link_options(simulation INTERFACE
                    LINKER:--wrap=${add_symbol},--wrap=${encode_symbol},--undefined=__wrap_${add_symbol})

# The same holds for machine_defects.cc, AddRounded, AssembleCommitRecord and ComputeDirection.
set(accumulate_symbol _ZN7farpipe10AddRoundedEPKsiiSt4spanIlLm18446744073709551615EE)
set(assemble_symbol
    _ZN7farpipe20AssembleCommitRecordEPKNS_12CommitRecordERKSt6vectorINS_9StateInfoESaIS4_EESt8optionalIdE)
set(direction_symbol _ZN7farpipe16ComputeDirectionERKNS_17OptimizerSettingsERKNS_11MatrixInputERNS_10ThreadPoolE)
set_property(SOURCE machine_defects.cc PROPERTY COMPILE_DEFINITIONS FARPIPE_ACCUMULATE_SYMBOL="${accumulate_symbol}"
                                                                    FARPIPE_ASSEMBLE_SYMBOL="${assemble_symbol}"
                                                                    FARPIPE_DIRECTION_SYMBOL="${direction_symbol}")
target_link_options(simulation INTERFACE
                    LINKER:--wrap=${accumulate_symbol},--wrap=${assemble_symbol},--undefined=__wrap_${assemble_symbol}
                    LINKER:--wrap=${direction_symbol})

add_executable(simulate simulate_main.cc)
target_link_libraries(simulate PRIVATE simulation)
if(NOT FARPIPE_SANITIZERS)
  # A quarter of a seed's time is glibc's malloc.
  target_link_libraries(simulation PUBLIC mimalloc)
  target_compile_definitions(simulation PRIVATE FARPIPE_USES_MIMALLOC)
endif()

add_subdirectory(scenarios)
add_subdirectory(starts)
