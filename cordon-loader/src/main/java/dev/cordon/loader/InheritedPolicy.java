package dev.cordon.loader;

import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.protocol.files.FileEntry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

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

    /** Takes the files below {@code directory}, or else below its nearest ancestor within the dataset that has any. */
    static InheritedPolicy findPolicy(String directory, FileLister catalog) throws IOException {
        for (String path = directory; path.length() > 1; path = getParent(path)) {
            List<FileEntry> files = catalog.listIngestedFiles(path);
            List<String> policies = files.stream()
                    .map(file -> file.getTable().getPolicy())
                    .distinct()
                    .toList();
            if (policies.size() > 1) {
                throw new InvalidInputException("The files below " + path + " have different policies; give --policy");
            }
            if (!policies.isEmpty()) {
                if (files.stream().allMatch(FileEntry::getHasUnconfirmedPolicy)) {
                    throw createRecoveryRefusal(path);
                }
                Policy policy = PolicyParser.parse(policies.getFirst());
                return new InheritedPolicy(
                        policy,
                        path,
                        files.stream()
                                .collect(Collectors.toMap(
                                        file -> getDataset(file.getPath(), policy),
                                        file -> !file.getHasUnconfirmedPolicy(),
                                        Boolean::logicalOr)));
            }
            if (!PARTITIONS.matcher(path).find()) {
                break;
            }
        }
        throw new InvalidInputException(directory + " is in no dataset whose policy it could inherit; give --policy");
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
        boolean checksColumns = policy.format() != Policy.Format.TEXT
                && policy.hasHeader()
                && !policy.listRequiredColumns().isEmpty();
        return (checksColumns ? PARTITIONS : NUMBERED_PARTITIONS)
                .matcher(getParent(filePath))
                .replaceFirst("");
    }

    private static String getParent(String path) {
        return path.substring(0, path.lastIndexOf('/'));
    }
}
