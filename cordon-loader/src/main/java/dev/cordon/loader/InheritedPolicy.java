package dev.cordon.loader;

import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.protocol.files.FileEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The policy of a dataset's ingested files, for its new files. A file's dataset is its directory, less the partitions
 * at the end of that path. Any other directory may be another table, whose policy could let anything leave.
 *
 * @param directory the directory whose files have the policy
 * @param isConfirmedByDataset for each dataset of these files, whether one of its files has no mark of a recovery
 */
public record InheritedPolicy(Policy policy, String directory, Map<String, Boolean> isConfirmedByDataset) {
    /** Such as {@code day=2027-01-08}, {@code 2027-01-08} or {@code 2027/01/08}, at the end of a path. */
    private static final String NUMBERED_PARTITION = "/[^/=]+=\\d[^/]*|/(19|20)\\d\\d[\\d_.:T-]*(/\\d\\d?){0,3}";

    private static final Pattern NUMBERED_PARTITIONS = Pattern.compile("(" + NUMBERED_PARTITION + ")+\\z");
    /** Also such as {@code state=MA}. */
    private static final Pattern PARTITIONS = Pattern.compile("(" + NUMBERED_PARTITION + "|/[^/=]+=[^/]*)+\\z");

    interface FileLister {
        /** Empty if {@code path} does not exist. */
        List<FileEntry> listIngestedFiles(String path) throws IOException;
    }

    /** Takes all files below the root of the dataset of {@code directory}. */
    static InheritedPolicy findPolicy(String directory, FileLister catalog) throws IOException {
        String widestRoot = PARTITIONS.matcher(directory).replaceFirst("");
        List<FileEntry> files = widestRoot.length() > 1 ? catalog.listIngestedFiles(widestRoot) : List.of();
        boolean hasNamedPartitions = false;
        for (String text : listPolicies(files)) {
            hasNamedPartitions |= checksColumns(PolicyParser.parse(text));
        }
        String root = hasNamedPartitions
                ? widestRoot
                : NUMBERED_PARTITIONS.matcher(directory).replaceFirst("");
        // The cluster's root is no dataset, so a partition directly below it is one.
        String path = root.length() > 1 ? root : directory;
        return selectPolicy(
                path, path.length() <= 1 || path.equals(widestRoot) ? files : catalog.listIngestedFiles(path));
    }

    private static InheritedPolicy selectPolicy(String directory, List<FileEntry> files) throws IOException {
        List<String> policies = listPolicies(files);
        if (policies.size() > 1) {
            throw new InvalidInputException("The files below " + directory + " have different policies; give --policy");
        }
        Map<String, Boolean> isConfirmedByDataset = new HashMap<>();
        Policy policy = policies.isEmpty() ? null : PolicyParser.parse(policies.getFirst());
        for (FileEntry file : files) {
            String dataset = getDataset(file.getPath(), Objects.requireNonNull(policy));
            // Any analyst may rename a file, and its policy was given for the dataset in which it was ingested.
            if (file.getFormerPathsCount() == 0
                    || getDataset(file.getFormerPaths(0), policy).equals(dataset)) {
                isConfirmedByDataset.merge(dataset, !file.getHasUnconfirmedPolicy(), Boolean::logicalOr);
            }
        }
        if (policy == null || isConfirmedByDataset.isEmpty()) {
            throw new InvalidInputException(directory + " is in no dataset whose policy it could inherit"
                    + (files.isEmpty() ? "" : ", since its files were moved there") + "; give --policy");
        }
        if (!isConfirmedByDataset.containsValue(true)) {
            throw createRecoveryRefusal(directory);
        }
        return new InheritedPolicy(policy, directory, isConfirmedByDataset);
    }

    private static List<String> listPolicies(List<FileEntry> files) {
        return files.stream()
                .map(file -> file.getTable().getPolicy())
                .distinct()
                .toList();
    }

    /** Refuses a source that would start another dataset, or join one whose policy nobody has confirmed since a recovery. */
    public void verifySources(List<Source> sources) throws InvalidInputException {
        for (Source source : sources) {
            String dataset = getDataset(source.path(), policy);
            Boolean isConfirmed = isConfirmedByDataset.get(dataset);
            if (isConfirmed == null) {
                throw new InvalidInputException(
                        source.path() + " is in no dataset whose policy it could inherit; give --policy");
            }
            if (!isConfirmed) {
                throw createRecoveryRefusal(dataset);
            }
        }
    }

    private static InvalidInputException createRecoveryRefusal(String path) {
        return new InvalidInputException("A recovery of the catalog may have lost a change of the policy of " + path
                + "; give --policy, or check that policy and run 'cordon release " + path + "'");
    }

    /** A name such as {@code table=wards} may be another dataset, so it counts only if the policy checks a file's columns. */
    static String getDataset(String filePath, Policy policy) {
        return (checksColumns(policy) ? PARTITIONS : NUMBERED_PARTITIONS)
                .matcher(getParent(filePath))
                .replaceFirst("");
    }

    private static boolean checksColumns(Policy policy) {
        return policy.format() != Policy.Format.TEXT
                && policy.hasHeader()
                && !policy.listRequiredColumns().isEmpty();
    }

    private static String getParent(String path) {
        return path.substring(0, path.lastIndexOf('/'));
    }
}
