package org.tarnwell.protocol.encoding;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.tarnwell.protocol.encoding.Shape.Field;
import org.tarnwell.protocol.encoding.Shape.RecordShape;
import org.tarnwell.protocol.encoding.Shape.Scalar;

/**
 * Generates the codec class of one record, so that fields are read and written without reflection
 * or boxing. For {@code record R(long a, S b)} the class is equivalent to:
 *
 * <pre>{@code
 * writeValue(writer, r) { writer.writeLong(r.a()); children[1].writeValue(writer, r.b()); }
 * readValue(reader)     { return new R(reader.readLong(), (S) children[1].readValue(reader)); }
 * }</pre>
 */
final class RecordCodecGenerator {
  private static final ClassDesc CODEC = describeType(Codec.class);
  private static final ClassDesc WRITER = describeType(BinaryWriter.class);
  private static final ClassDesc READER = describeType(BinaryReader.class);
  private static final MethodTypeDesc WRITE_VALUE = MethodTypeDesc.of(CD_void, WRITER, CD_Object);
  private static final MethodTypeDesc READ_VALUE = MethodTypeDesc.of(CD_Object, READER);
  private static final String CHILDREN = "children";
  private static final int STREAM_SLOT = 1;
  private static final int RECORD_SLOT = 2;
  private static final int FIELD_SLOT = 3;
  private static final int OUTER_READER_SLOT = 4;
  private static final int EXTENSION_OFFSET_SLOT = 5;

  /** The offset of format n's prefix is in this slot plus n. */
  private static final int PREFIX_OFFSET_BASE_SLOT = 4;

  private final RecordShape shape;
  private final ClassDesc recordClass;
  private final ClassDesc codecClass;

  private RecordCodecGenerator(RecordShape shape) {
    this.shape = shape;
    this.recordClass = describeType(shape.getType());
    this.codecClass = ClassDesc.of(shape.getType().getName().concat("$Codec"));
  }

  /** {@code children} holds one codec per field; those of most scalar fields are unused. */
  static Codec generateCodec(RecordShape shape, Codec[] children) {
    byte[] classFile = new RecordCodecGenerator(shape).buildClassFile();
    try {
      // A nestmate may call the constructor and accessors of a private record.
      Class<?> generated =
          MethodHandles.privateLookupIn(shape.getType(), MethodHandles.lookup())
              .defineHiddenClass(classFile, true, MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass();
      return (Codec) generated.getConstructor(Codec[].class).newInstance((Object) children);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(
          "cannot generate a codec for type=" + shape.getType().getName(), exception);
    }
  }

  private byte[] buildClassFile() {
    return ClassFile.of()
        .build(
            codecClass,
            builder ->
                builder
                    .withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL)
                    .withSuperclass(CODEC)
                    .withField(
                        CHILDREN, CODEC.arrayType(), ClassFile.ACC_PRIVATE | ClassFile.ACC_FINAL)
                    .withMethodBody(
                        INIT_NAME,
                        MethodTypeDesc.of(CD_void, CODEC.arrayType()),
                        ClassFile.ACC_PUBLIC,
                        this::emitConstructor)
                    .withMethodBody(
                        "writeValue", WRITE_VALUE, ClassFile.ACC_PUBLIC, this::emitWrite)
                    .withMethodBody("readValue", READ_VALUE, ClassFile.ACC_PUBLIC, this::emitRead));
  }

  private void emitConstructor(CodeBuilder code) {
    code.aload(0).invokespecial(CODEC, INIT_NAME, MTD_void);
    code.aload(0).aload(1).putfield(codecClass, CHILDREN, CODEC.arrayType()).return_();
  }

  private void emitWrite(CodeBuilder code) {
    code.aload(RECORD_SLOT).checkcast(recordClass).astore(RECORD_SLOT);
    code.aload(STREAM_SLOT).invokevirtual(WRITER, "enterRecord", MTD_void);
    List<Field> fields = shape.getFields();
    Label formatEnd = code.newLabel();
    for (int index = 0; index < fields.size(); index++) {
      for (int format : listPrefixFormats(index)) {
        code.aload(STREAM_SLOT).loadConstant(format);
        emitHasOnlyDefaults(code, format);
        code.invokevirtual(
            WRITER, "beginExtensible", MethodTypeDesc.of(CD_int, CD_int, CD_boolean));
        code.istore(PREFIX_OFFSET_BASE_SLOT + format);
      }
      if (beginsFormat(index)) {
        int format = fields.get(index).format();
        code.labelBinding(formatEnd);
        formatEnd = code.newLabel();
        code.aload(STREAM_SLOT).loadConstant(format).iload(PREFIX_OFFSET_BASE_SLOT + format);
        code.invokevirtual(WRITER, "beginExtension", MethodTypeDesc.of(CD_boolean, CD_int, CD_int));
        code.ifeq(formatEnd);
      }
      emitWriteField(code, index);
    }
    code.labelBinding(formatEnd);
    code.aload(STREAM_SLOT).invokevirtual(WRITER, "leaveRecord", MTD_void).return_();
  }

  /** Pushes whether all components of format have their defaults. */
  private void emitHasOnlyDefaults(CodeBuilder code, int format) {
    Label hasValue = code.newLabel();
    Label end = code.newLabel();
    for (Field field : shape.getFields()) {
      if (field.format() != format) {
        continue;
      }
      emitLoadField(code, field);
      Class<?> type = field.accessor().getReturnType();
      if (type == long.class) {
        code.lconst_0().lcmp().ifne(hasValue);
      } else if (type.isPrimitive()) {
        code.ifne(hasValue);
      } else if (field.nullable()) {
        code.ifnonnull(hasValue);
      } else {
        code.invokestatic(CODEC, "isDefault", MethodTypeDesc.of(CD_boolean, CD_Object));
        code.ifeq(hasValue);
      }
    }
    code.iconst_1().goto_(end).labelBinding(hasValue).iconst_0().labelBinding(end);
  }

  private void emitWriteField(CodeBuilder code, int index) {
    Field field = shape.getFields().get(index);
    Class<?> type = field.accessor().getReturnType();
    if (type.isPrimitive()) {
      code.aload(STREAM_SLOT);
      emitLoadField(code, field);
      emitWriterCall(code, getMethodName("write", field), type);
      return;
    }
    emitLoadField(code, field);
    ClassDesc objects = describeType(Objects.class);
    Label end = code.newLabel();
    code.astore(FIELD_SLOT);
    if (field.nullable()) {
      code.aload(STREAM_SLOT).aload(FIELD_SLOT);
      code.invokestatic(objects, "nonNull", MethodTypeDesc.of(CD_boolean, CD_Object));
      emitWriterCall(code, "writeBoolean", boolean.class);
      code.aload(FIELD_SLOT).ifnull(end);
    } else {
      code.aload(FIELD_SLOT)
          .ldc(String.join(".", shape.getType().getSimpleName(), field.accessor().getName()))
          .invokestatic(
              objects, "requireNonNull", MethodTypeDesc.of(CD_Object, CD_Object, CD_String))
          .pop();
    }
    if (hasStreamMethods(field)) {
      code.aload(STREAM_SLOT).aload(FIELD_SLOT);
      emitWriterCall(code, getMethodName("write", field), type);
    } else if (Bytes32.class.isAssignableFrom(type)) {
      code.aload(STREAM_SLOT).aload(FIELD_SLOT);
      emitWriterCall(code, "writeBytes32", Bytes32.class);
    } else {
      emitLoadChild(code, index);
      code.aload(STREAM_SLOT).aload(FIELD_SLOT).invokevirtual(CODEC, "writeValue", WRITE_VALUE);
    }
    code.labelBinding(end);
  }

  private void emitLoadField(CodeBuilder code, Field field) {
    ClassDesc type = describeType(field.accessor().getReturnType());
    code.aload(RECORD_SLOT)
        .invokevirtual(recordClass, field.accessor().getName(), MethodTypeDesc.of(type));
  }

  private static void emitWriterCall(CodeBuilder code, String name, Class<?> parameterType) {
    code.invokevirtual(WRITER, name, MethodTypeDesc.of(CD_void, describeType(parameterType)));
  }

  private void emitRead(CodeBuilder code) {
    code.aload(STREAM_SLOT).invokevirtual(READER, "enterRecord", MTD_void);
    code.aload(STREAM_SLOT).astore(OUTER_READER_SLOT);
    code.new_(recordClass).dup();
    List<Field> fields = shape.getFields();
    ClassDesc[] types = new ClassDesc[fields.size()];
    for (int index = 0; index < types.length; index++) {
      for (int format : listPrefixFormats(index)) {
        code.aload(STREAM_SLOT).loadConstant(format);
        code.invokevirtual(READER, "beginExtensible", MethodTypeDesc.of(CD_int, CD_int));
        code.istore(PREFIX_OFFSET_BASE_SLOT + format);
      }
      if (beginsFormat(index)) {
        code.aload(OUTER_READER_SLOT).astore(STREAM_SLOT);
        emitEndExtensible(code, index - 1);
        code.aload(STREAM_SLOT)
            .invokevirtual(READER, "getPosition", MethodTypeDesc.of(CD_int))
            .istore(EXTENSION_OFFSET_SLOT);
        code.aload(STREAM_SLOT)
            .iload(PREFIX_OFFSET_BASE_SLOT + fields.get(index).format())
            .invokevirtual(READER, "getExtensionReader", MethodTypeDesc.of(READER, CD_int))
            .astore(STREAM_SLOT);
      }
      Field field = fields.get(index);
      types[index] = describeType(field.accessor().getReturnType());
      Label end = code.newLabel();
      if (field.nullable()) {
        code.aconst_null()
            .aload(STREAM_SLOT)
            .invokevirtual(READER, "readBoolean", MethodTypeDesc.of(CD_boolean));
        code.ifeq(end).pop();
      }
      if (hasStreamMethods(field)) {
        code.aload(STREAM_SLOT)
            .invokevirtual(READER, getMethodName("read", field), MethodTypeDesc.of(types[index]));
      } else if (Bytes32.class.isAssignableFrom(field.accessor().getReturnType())) {
        code.aload(STREAM_SLOT)
            .invokestatic(types[index], "readValue", MethodTypeDesc.of(types[index], READER));
      } else {
        emitLoadChild(code, index);
        code.aload(STREAM_SLOT)
            .invokevirtual(CODEC, "readValue", READ_VALUE)
            .checkcast(types[index]);
      }
      code.labelBinding(end);
    }
    code.invokespecial(recordClass, INIT_NAME, MethodTypeDesc.of(CD_void, types));
    code.aload(OUTER_READER_SLOT).astore(STREAM_SLOT);
    emitEndExtensible(code, fields.size() - 1);
    code.aload(STREAM_SLOT).invokevirtual(READER, "leaveRecord", MTD_void).areturn();
  }

  private boolean beginsFormat(int index) {
    return index > 0
        && shape.getFields().get(index).format() > shape.getFields().get(index - 1).format();
  }

  /** Returns the formats whose prefixes precede the component at index, the newest first. */
  private List<Integer> listPrefixFormats(int index) {
    List<Field> fields = shape.getFields();
    List<Integer> formats = new ArrayList<>();
    if (index == Shapes.findPrefixIndex(fields)) {
      for (int first = fields.size() - 1; first > 0; first--) {
        if (beginsFormat(first)) {
          formats.add(fields.get(first).format());
        }
      }
    }
    return formats;
  }

  /** Ends the format whose last component is at lastIndex. */
  private void emitEndExtensible(CodeBuilder code, int lastIndex) {
    if (lastIndex >= 0 && shape.getFields().get(lastIndex).isExtension()) {
      int format = shape.getFields().get(lastIndex).format();
      code.aload(STREAM_SLOT).iload(PREFIX_OFFSET_BASE_SLOT + format).iload(EXTENSION_OFFSET_SLOT);
      code.invokevirtual(READER, "endExtensible", MethodTypeDesc.of(CD_void, CD_int, CD_int));
    }
  }

  private void emitLoadChild(CodeBuilder code, int index) {
    code.aload(0).getfield(codecClass, CHILDREN, CODEC.arrayType()).loadConstant(index).aaload();
  }

  /** Returns whether the reader and the writer have methods for the exact type of field. */
  private static boolean hasStreamMethods(Field field) {
    return field.accessor().getReturnType().isPrimitive()
        || field.shape() == Scalar.UUID
        || field.shape() == Scalar.STRING;
  }

  private static String getMethodName(String verb, Field field) {
    return verb.concat(
        switch ((Scalar) field.shape()) {
          case BOOLEAN -> "Boolean";
          case INT -> "Int";
          case LONG -> "Long";
          case UUID -> "Uuid";
          case STRING -> "String";
          default ->
              throw new IllegalStateException("shape=" + field.shape() + " has no stream methods");
        });
  }

  private static ClassDesc describeType(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
