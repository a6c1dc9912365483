package dev.cordon.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Proves that a job's function returns, for any ASCII text, an {@code ArrayList} of its longest runs of word characters,
 * each character mapped through one table. The function's loop may keep only its index, the list and one builder. Then an
 * iteration depends only on its character and on whether the builder is empty, so the proof executes every such case, and
 * the end of the text.
 */
final class TokenizerProof implements Opcodes {
    private static final int MAX_STEP_COUNT = 256;
    private static final int END_OF_TEXT = -1;

    private final FrameNode header;
    private final List<Object> stack = new ArrayList<>();
    private final List<Word> addedWords = new ArrayList<>();
    private Map<Integer, Object> locals = new HashMap<>();
    private @Nullable AbstractInsnNode next;
    private int character = END_OF_TEXT;
    private boolean hasList;

    private enum Symbol {
        TEXT,
        CHARACTERS,
        TEXT_LENGTH,
        INDEX,
        NEXT_INDEX,
        LIST,
        POSITIVE,
        UNUSABLE
    }

    /** The builder's content at the header, if that is not empty and {@code hasPrefix}, and then {@code suffix}. */
    private record Word(boolean hasPrefix, String suffix) {
        static final Word EMPTY = new Word(false, "");
    }

    private static final class Builder {
        Word content = Word.EMPTY;
    }

    private TokenizerProof(FrameNode header) {
        this.header = header;
    }

    /**
     * Returns the argument of {@link CharacterMapping#getMapping}, or null if the proof fails.
     *
     * @param method a pure function of one string, with verified frames, which this expands
     */
    static @Nullable String findMapping(String owner, MethodNode method) {
        List<FrameNode> headers = Instructions.listLoopHeaders(method);
        if (headers.size() != 1
                || !(Instructions.findInstruction(headers.getFirst()) instanceof VarInsnNode index)
                || index.getOpcode() != ILOAD) {
            return null;
        }
        Instructions.expandFrames(owner, method);
        TokenizerProof proof = new TokenizerProof(headers.getFirst());
        proof.locals.put((method.access & ACC_STATIC) != 0 ? 0 : 1, Symbol.TEXT);
        proof.next = method.instructions.getFirst();
        return proof.runToHeader() && proof.addedWords.isEmpty() ? proof.proveLoop(index.var) : null;
    }

    private @Nullable String proveLoop(int indexSlot) {
        Map<Integer, Object> invariants = new HashMap<>(locals);
        List<Integer> builderSlots = invariants.keySet().stream()
                .filter(slot -> invariants.get(slot) instanceof Builder)
                .toList();
        if (builderSlots.size() != 1
                || !Word.EMPTY.equals(removeContent(invariants, builderSlots.getFirst()))
                || !Integer.valueOf(0).equals(invariants.remove(indexSlot))) {
            return null;
        }
        StringBuilder mapping = new StringBuilder();
        for (character = END_OF_TEXT; character < CharacterSet.SIZE; character++) {
            String appended = runIteration(invariants, indexSlot, builderSlots.getFirst(), false);
            if (appended == null
                    || !appended.equals(runIteration(invariants, indexSlot, builderSlots.getFirst(), true))) {
                return null;
            }
            if (character != END_OF_TEXT) {
                mapping.append(appended.isEmpty() ? CharacterMapping.SEPARATOR : appended.charAt(0));
            }
        }
        return mapping.toString();
    }

    /** Returns the one ASCII character that the iteration appends, "" if it ends the word, and null for any other effect. */
    private @Nullable String runIteration(
            Map<Integer, Object> invariants, int indexSlot, int builderSlot, boolean inWord) {
        Builder builder = new Builder();
        Word previous = new Word(inWord, "");
        builder.content = previous;
        locals = new HashMap<>(invariants);
        locals.put(indexSlot, Symbol.INDEX);
        locals.put(builderSlot, builder);
        addedWords.clear();
        AbstractInsnNode first = Objects.requireNonNull(Instructions.findInstruction(header));
        next = first.getNext();
        boolean reachesHeader = execute(first) && runToHeader();
        boolean endsWord = addedWords.equals(inWord ? List.of(previous) : List.of());
        if (character == END_OF_TEXT) {
            boolean returnsList = !reachesHeader && next == null && stack.equals(List.of(Symbol.LIST));
            stack.clear();
            return returnsList && endsWord ? "" : null;
        }
        Word content = removeContent(locals, builderSlot);
        if (!reachesHeader
                || content == null
                || locals.remove(indexSlot) != Symbol.NEXT_INDEX
                || !locals.equals(invariants)) {
            return null;
        }
        if (content.equals(Word.EMPTY)) {
            return endsWord ? "" : null;
        }
        return addedWords.isEmpty()
                        && content.hasPrefix == inWord
                        && content.suffix.length() == 1
                        && content.suffix.charAt(0) < CharacterSet.SIZE
                ? content.suffix
                : null;
    }

    private static @Nullable Word removeContent(Map<Integer, Object> variables, int builderSlot) {
        return variables.remove(builderSlot) instanceof Builder builder ? builder.content : null;
    }

    /** Otherwise returns false, with {@link #next} null only if the function returns the top of the stack. */
    private boolean runToHeader() {
        for (int stepCount = 0; stepCount < MAX_STEP_COUNT; stepCount++) {
            AbstractInsnNode instruction = Instructions.findInstruction(next);
            if (instruction == Instructions.findInstruction(header)) {
                locals.keySet().removeIf(slot -> !Instructions.isLive(header, slot));
                return stack.isEmpty();
            }
            if (instruction != null && instruction.getOpcode() == ARETURN) {
                next = null;
                return false;
            }
            next = instruction == null ? null : instruction.getNext();
            if (instruction == null || !execute(instruction)) {
                break;
            }
        }
        next = header;
        return false;
    }

    private boolean execute(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        if (Instructions.findConstant(instruction) instanceof Object constant) {
            return push(constant);
        }
        return switch (instruction) {
            case VarInsnNode store
            when opcode == ISTORE || opcode == ASTORE -> {
                locals.put(store.var, pop());
                yield true;
            }
            case VarInsnNode load -> (opcode == ILOAD || opcode == ALOAD) && push(locals.get(load.var));
            case IincInsnNode increment ->
                increment.incr == 1 && locals.put(increment.var, Symbol.NEXT_INDEX) == Symbol.INDEX;
            case TypeInsnNode type -> opcode == NEW && push(createObject(type.desc));
            case JumpInsnNode jump -> followJump(jump);
            case MethodInsnNode call when call.owner.equals("java/lang/Character") -> push(testCharacter(call));
            case MethodInsnNode call -> executeCall(call);
            default -> executeOperator(opcode);
        };
    }

    private boolean executeOperator(int opcode) {
        Object last = pop();
        return switch (opcode) {
            case POP -> true;
            case DUP -> stack.addAll(List.of(last, last));
            case ARRAYLENGTH -> last == Symbol.CHARACTERS && push(Symbol.TEXT_LENGTH);
            case CALOAD -> pop() == Symbol.CHARACTERS && pushCharacter(last);
            case I2C -> last instanceof Integer value && push(value & Character.MAX_VALUE);
            case IADD, ISUB ->
                last instanceof Integer second
                        && pop() instanceof Integer first
                        && push(opcode == IADD ? first + second : first - second);
            default -> false;
        };
    }

    private @Nullable Object createObject(String type) {
        if (type.equals("java/util/ArrayList") && !hasList) {
            hasList = true;
            return Symbol.LIST;
        }
        return type.equals("java/lang/StringBuilder") ? new Builder() : null;
    }

    private boolean followJump(JumpInsnNode jump) {
        int opcode = jump.getOpcode();
        if (opcode == GOTO) {
            next = jump.label;
            return true;
        }
        Object second = opcode >= IF_ICMPEQ && opcode <= IF_ICMPLE ? pop() : 0;
        Object first = pop();
        int sign;
        if (opcode > IF_ICMPLE) {
            // The function itself answers for a null text.
            next = opcode == IFNONNULL ? jump.label : next;
            return (opcode == IFNULL || opcode == IFNONNULL) && first == Symbol.TEXT;
        } else if (first instanceof Integer left && second instanceof Integer right) {
            sign = left.compareTo(right);
        } else if (first == Symbol.INDEX && second == Symbol.TEXT_LENGTH) {
            sign = character == END_OF_TEXT ? 0 : -1;
        } else if (first == Symbol.POSITIVE && second.equals(0)) {
            sign = 1;
        } else {
            return false;
        }
        next = Instructions.isJumpTaken(opcode, sign) ? jump.label : next;
        return true;
    }

    private @Nullable Object testCharacter(MethodInsnNode call) {
        if (!(pop() instanceof Integer operand) || operand != (char) operand.intValue()) {
            return null;
        }
        char value = (char) operand.intValue();
        return switch (call.name + call.desc) {
            case "isLetter(C)Z" -> toInteger(Character.isLetter(value));
            case "isDigit(C)Z" -> toInteger(Character.isDigit(value));
            case "isLetterOrDigit(C)Z" -> toInteger(Character.isLetterOrDigit(value));
            case "isWhitespace(C)Z" -> toInteger(Character.isWhitespace(value));
            case "isUpperCase(C)Z" -> toInteger(Character.isUpperCase(value));
            case "isLowerCase(C)Z" -> toInteger(Character.isLowerCase(value));
            case "toLowerCase(C)C" -> (int) Character.toLowerCase(value);
            case "toUpperCase(C)C" -> (int) Character.toUpperCase(value);
            default -> null;
        };
    }

    private boolean executeCall(MethodInsnNode call) {
        Object last = pop();
        return switch (Instructions.describeCall(call)) {
            case "java/util/ArrayList.<init>()V", "java/lang/StringBuilder.<init>()V" -> true;
            case "java/util/ArrayList.<init>(I)V", "java/lang/StringBuilder.<init>(I)V" ->
                last instanceof Integer capacity && capacity == (char) capacity.intValue() && pop() != Symbol.UNUSABLE;
            case "java/lang/String.length()I" -> last == Symbol.TEXT && push(Symbol.TEXT_LENGTH);
            case "java/lang/String.toCharArray()[C" -> last == Symbol.TEXT && push(Symbol.CHARACTERS);
            case "java/lang/String.charAt(I)C" -> pop() == Symbol.TEXT && pushCharacter(last);
            case "java/lang/String.indexOf(I)I" ->
                last instanceof Integer value && pop() instanceof String constant && push(constant.indexOf(value));
            case "java/util/List.add(Ljava/lang/Object;)Z", "java/util/ArrayList.add(Ljava/lang/Object;)Z" ->
                last instanceof Word word && pop() == Symbol.LIST && addedWords.add(word) && push(1);
            default -> call.owner.equals("java/lang/StringBuilder") && executeBuilderCall(call.name + call.desc, last);
        };
    }

    private boolean executeBuilderCall(String method, Object lastOperand) {
        if (!((method.contains("()") ? lastOperand : pop()) instanceof Builder builder)) {
            return false;
        }
        Word content = builder.content;
        if (method.equals("append(C)Ljava/lang/StringBuilder;") && lastOperand instanceof Integer value) {
            builder.content = new Word(content.hasPrefix, content.suffix + (char) value.intValue());
            return value == (char) value.intValue() && push(builder);
        }
        if (method.equals("setLength(I)V") && lastOperand.equals(0)) {
            builder.content = Word.EMPTY;
            return true;
        }
        return switch (method) {
            case "length()I" -> push(content.hasPrefix ? Symbol.POSITIVE : content.suffix.length());
            case "isEmpty()Z" -> push(toInteger(content.equals(Word.EMPTY)));
            case "toString()Ljava/lang/String;" -> push(content);
            default -> false;
        };
    }

    private boolean pushCharacter(Object index) {
        return index == Symbol.INDEX && character != END_OF_TEXT && push(character);
    }

    private boolean push(@Nullable Object value) {
        return value != null && stack.add(value);
    }

    private Object pop() {
        return stack.isEmpty() ? Symbol.UNUSABLE : stack.removeLast();
    }

    private static int toInteger(boolean value) {
        return value ? 1 : 0;
    }
}
