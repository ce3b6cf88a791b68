package org.lorvik.engine.program;

import static java.lang.constant.ConstantDescs.CD_CallSite;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * Makes a jar's loops abortable, since Java cannot stop a thread. Each backward branch calls its
 * class loader's call site, whose empty target the JIT compiler removes until it is replaced.
 */
public final class LoopChecks {
  /** With its checks, a longer method could overflow its 16-bit branch offsets. */
  private static final int MAX_CODE_BYTES = 12_000;

  private static final DynamicCallSiteDesc CHECK =
      DynamicCallSiteDesc.of(
          ConstantDescs.ofCallsiteBootstrap(
              ClassDesc.of(LoopChecks.class.getName()), "linkCheck", CD_CallSite),
          MTD_void);

  private LoopChecks() {}

  /** The bootstrap method of every check. */
  public static CallSite linkCheck(MethodHandles.Lookup caller, String name, MethodType type) {
    return ((JarClassLoader) caller.lookupClass().getClassLoader()).getLoopCheck();
  }

  /** Throws IllegalArgumentException if {@code classBytes} is malformed. */
  static byte[] insertChecks(byte[] classBytes) {
    // Generating stack maps would load other classes, and the checks leave the old maps valid.
    ClassFile classFile = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
    ClassModel model = classFile.parse(classBytes);
    if (model.majorVersion() < ClassFile.JAVA_7_VERSION) {
      return classBytes;
    }
    return classFile.transformClass(
        model,
        ClassTransform.transformingMethods(
            (method, element) -> {
              if (element instanceof CodeAttribute code && code.codeLength() <= MAX_CODE_BYTES) {
                method.withCode(builder -> copyCode(code, builder));
              } else {
                method.with(element);
              }
            }));
  }

  private static void copyCode(CodeAttribute code, CodeBuilder builder) {
    int labelOffset = -1;
    for (CodeElement element : code) {
      if (element instanceof LabelTarget target) {
        labelOffset = code.labelToBci(target.label());
      } else if (element instanceof BranchInstruction branch
          && code.labelToBci(branch.target()) <= labelOffset) {
        builder.invokedynamic(CHECK);
      }
      builder.with(element);
    }
    code.findAttribute(Attributes.stackMapTable())
        .ifPresent(table -> builder.with(StackMapTableAttribute.of(table.entries())));
  }
}
